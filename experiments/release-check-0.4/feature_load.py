"""Usage: feature_load.py CLUSTER_FILE DIRECTORY DURATION_S SEED CHECK...

Repeats each named check in a process of its own, since a setup function applies to a whole process.
Expected values are computed without Caravel. `files` needs a directory that all workers share.
"""

import collections
import functools
import hashlib
import json
import multiprocessing
import os
import random
import shutil
import sys
import time
import traceback
from pathlib import Path

import numpy as np

import caravel

RUN_TIMEOUT_S = 200
RUN_INTERVAL_S = 0.5
GAIN, OFFSET, SEEN_ITEMS = 0, 0, []


def compute_result(client, nodes):
    return client.submit(nodes, timeout=RUN_TIMEOUT_S).result(RUN_TIMEOUT_S)


def build_content(index):
    return hashlib.sha256(str(index).encode()).digest() * 200


def write_slowly(path, content):
    with open(path, "wb", buffering=0) as file:
        file.write(content[:100])
        time.sleep(0.25)
        file.write(content[100:])


@caravel.task(retries=0)
def write_files(index, directory):
    with caravel.write_atomically(f"{directory}/atomic-{index}") as path:
        write_slowly(path, build_content(index))
    write_slowly(f"{directory}/direct-{index}", build_content(index))
    return build_content(index)  # Above the inline limit, so its loss repeats the writes.


@caravel.task(retries=0)
def compare_file(index, content, other_content, directory):
    time.sleep(0.2)
    return Path(f"{directory}/atomic-{index}").read_bytes() == content


def check_files(client, generator, directory):
    directory /= f"files-{os.urandom(8).hex()}"
    directory.mkdir()
    indices = range(4)
    contents = write_files.map(indices, directory=str(directory))
    nodes = compare_file.map(indices, contents, contents[::-1], directory=str(directory))
    assert all(compute_result(client, nodes)), f"a task read a partial file in {directory}"
    partial_counts = {
        kind: sum((directory / f"{kind}-{i}").read_bytes() != build_content(i) for i in indices)
        for kind in ("atomic", "direct")
    }
    assert not partial_counts["atomic"], f"{directory} has a partial file"
    if not partial_counts["direct"]:
        shutil.rmtree(directory, ignore_errors=True)
    # Permitted only after a pause or a partition, so 0 is required with `--no-worker-pauses`.
    return {"partial direct files": partial_counts["direct"]}


def register_codec():
    sys.setup_call_count = getattr(sys, "setup_call_count", 0) + 1
    import codecs

    codecs.register_error("tagged", lambda error: (f"<{sys.setup_call_count}>", error.end))


@functools.cache
def register_setup():
    caravel.setup(register_codec)


@caravel.task(retries=0)
def encode_text(index, prefix):
    time.sleep(0.05)
    return prefix[:8] + f"{index}é".encode("ascii", "tagged") * 500


def check_setup(client, generator, directory):
    register_setup()
    indices = range(generator.randint(1, 20))
    nodes = encode_text.map(indices, encode_text.map(indices, prefix=b""))
    expected = [(text := b"%d<1>" % index * 500)[:8] + text for index in indices]
    assert compute_result(client, nodes) == expected


@caravel.task(retries=0)
def scale_item(item, table):
    if item % 37 == 0:
        SEEN_ITEMS.append(item)
    table.append(item)
    return item * GAIN + OFFSET, len(SEEN_ITEMS), sum(table)


def check_sweep(client, generator, directory):
    """Pure calls, some of which write to their state, with captures that are derived."""
    global GAIN, OFFSET
    nodes, expected = [], []
    for _ in range(12):
        GAIN = generator.choice([0, 1, True, 1.0, -0.0, 255, 256, 1 << 70, generator.random()])
        OFFSET = generator.choice([OFFSET, OFFSET, 0, generator.getrandbits(40)])
        items = range(generator.choice([1, 5, 200]))
        nodes += scale_item.map(items, table=[7])
        expected += [(item * GAIN + OFFSET, int(item % 37 == 0), 7 + item) for item in items]
    assert repr(compute_result(client, nodes)) == repr(expected)


@caravel.task(retries=0)
def draw_root(size, seed):
    return random.Random(seed).randbytes(size)


@caravel.task(retries=0)
def read_root(index, root, duration_s):
    time.sleep(duration_s)
    return index, hashlib.sha256(root).hexdigest()


@caravel.task(retries=0)
def join_rows(rows):
    return [index for index, _ in rows], sorted({digest for _, digest in rows})


def check_fan_out(client, generator, directory):
    """Without a seed, each execution of the root has other bytes, and only one may be read."""
    size, seed = generator.choice([600, 5000, 16_000, 17_000]), generator.choice([None, 1, 2, 3])
    indices, duration_s = range(generator.choice([140, 400])), generator.choice([0.2, 0.6])
    rows = read_root.map(indices, root=draw_root.bind(size, seed), duration_s=duration_s)
    try:
        result_indices, digests = compute_result(client, join_rows.bind(rows))
    except caravel.CaravelError as error:
        assert seed is None and "DigestMismatch" in str(error), error
        return {"permitted mismatches": 1}
    assert result_indices == list(indices) and len(digests) == 1, digests
    expected_digest = hashlib.sha256(random.Random(seed).randbytes(size)).hexdigest()
    assert seed is None or digests == [expected_digest]
    return None


def check_dask(client, generator, directory):
    import dask.array as da
    import dask.bag as db
    import dask.dataframe as dd
    import pandas as pd

    values = np.random.default_rng(generator.getrandbits(30)).integers(50, size=(240, 240))
    array = da.from_array(values, chunks=80)
    table = pd.DataFrame({"key": values[:20].ravel(), "value": values[20:40].ravel()})
    frame = dd.from_pandas(table, npartitions=5)
    collections = [
        (array @ array.T).rechunk((240, 30)).cumsum(axis=1),
        frame.shuffle("key", shuffle_method="tasks").groupby("key").value.sum(),
        db.from_sequence(values[0].tolist(), npartitions=6).frequencies(),
    ]
    product, sums, frequencies = compute_result(client, collections)
    assert np.array_equal(product, (values @ values.T).cumsum(axis=1))
    assert sums.to_dict() == table.groupby("key").value.sum().to_dict()
    assert dict(frequencies) == dict(zip(*np.unique(values[0], return_counts=True), strict=True))


def repeat_check(name):
    cluster_file, directory, duration_s, seed = sys.argv[1:5]
    generator, counts = random.Random(f"{seed} {name}"), collections.Counter()
    deadline = time.monotonic() + float(duration_s)
    with caravel.connect(cluster_file) as client:
        while time.monotonic() < deadline and counts["violation"] < 3:
            record = {"check": name, "started_at": time.time()}
            try:
                record["counts"] = globals()[f"check_{name}"](client, generator, Path(directory))
                counts.update(record["counts"], **{name: 1})
            except Exception:
                record["traceback"] = traceback.format_exc()
                counts["violation"] += 1
                print(time.strftime("%X"), record["traceback"][-1800:], flush=True)
            with open(f"{directory}/features.jsonl", "a") as file:
                file.write(json.dumps(record | {"ended_at": time.time()}) + "\n")
            time.sleep(RUN_INTERVAL_S)
    return counts


if __name__ == "__main__":
    with multiprocessing.get_context("fork").Pool(len(sys.argv[5:]), maxtasksperchild=1) as pool:
        totals = sum(pool.map(repeat_check, sys.argv[5:], 1), collections.Counter())
    print("features:", dict(totals), flush=True)
    sys.exit(bool(totals["violation"]))
