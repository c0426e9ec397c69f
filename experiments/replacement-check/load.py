"""Usage: load.py submit|verify CLUSTER_FILE RECORD_FILE. It also runs under 0.2.1."""

import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import caravel

STATUS_RANKS = {"pending": 0, "running": 1, "completed": 2, "failed": 2}


def generate_bytes(seed, duration_s=0.0):
    time.sleep(duration_s)
    generator = random.Random(seed)
    return generator.randbytes(generator.choice([10, 2_000, 2_000, 300_000]))


def concatenate_bytes(*parts):
    return b"".join(parts)


def compute_expected(seed):
    return b"".join(generate_bytes(seed + offset) for offset in range(3))


def submit_runs(client, record_file):
    def append_record(**record):
        with record_file.open("a") as file:
            file.write(json.dumps(record) + "\n")

    while True:
        seed = random.getrandbits(48)
        inputs = [caravel.task(generate_bytes).bind(seed + offset, 0.4) for offset in range(2)]
        graph = caravel.task(concatenate_bytes).bind(*inputs, generate_bytes(seed + 2))
        try:
            run = client.submit(graph, idempotency_key=str(seed) if seed % 2 else None)
            append_record(seed=seed, run_id=run.id)
            append_record(run_id=run.id, status=run.get_status())
            append_record(run_id=run.id, is_correct=run.result(120) == compute_expected(seed))
            append_record(run_id=run.id, status=run.get_status())
        except Exception as error:
            append_record(error=repr(error))


def verify_runs(client, record_file):
    records = [json.loads(line) for line in record_file.read_text().splitlines()]
    seeds = {record["run_id"]: record["seed"] for record in records if "seed" in record}
    ranks = {}
    for record in records:
        assert record.get("is_correct", True), record
        if "is_correct" in record:
            ranks[record["run_id"]] = 2
        if "status" in record:
            assert STATUS_RANKS[record["status"]] >= ranks.get(record["run_id"], 0), record
            ranks[record["run_id"]] = STATUS_RANKS[record["status"]]
    for run_id, seed in seeds.items():
        assert client.get_run(run_id).result(40) == compute_expected(seed), run_id
    assert seeds.keys() <= {info.id for info in client.list_runs(limit=None)}
    errors = sorted({record["error"][:200] for record in records if "error" in record})
    print(f"run_count={len(seeds)} {errors=}")


if __name__ == "__main__":
    with caravel.connect(sys.argv[2]) as shared_client, ThreadPoolExecutor() as pool:
        if sys.argv[1] == "verify":
            verify_runs(shared_client, Path(sys.argv[3]))
        else:
            for _ in range(3):
                pool.submit(submit_runs, shared_client, Path(sys.argv[3]))
