"""Time reuse, output references, output streams and the debugging tools, in Python and the CLI."""

import argparse
import contextlib
import functools
import pathlib
import subprocess
import sys
import time
from collections.abc import Callable

import numpy as np

import caravel


@caravel.task
def load_tile(path, tile_index, size):
    return np.full(size // 4, tile_index, "u4")


@caravel.task(checkpoint=True)
def scale_tile(tile):
    return tile * 2


@caravel.task(retries=0)
def read_pixel(tile, offset):
    print("reading")
    return int(tile[0]) + offset


def build_tiles(count: int, size: int):
    paths = [pathlib.Path(f"/scene/{index}.tif") for index in range(count)]
    return [scale_tile.bind(load_tile.bind(path, index, size)) for index, path in enumerate(paths)]


def build_total(count: int, size: int, offset: int, tiles=None):
    pixels = [read_pixel.bind(tile, offset) for tile in tiles or build_tiles(count, size)]
    return caravel.task(sum).bind(pixels)


def measure_case(
    cluster: caravel.LocalCluster, client: caravel.Client, count: int, size: int, is_static: bool
) -> str:
    times_ms = {}

    def measure(name: str, function: Callable[[], object]):
        start = time.perf_counter()
        value = function()
        times_ms[name] = 1e3 * (time.perf_counter() - start)
        return value

    def compute_total(offset, tiles=None, **options):
        run = client.submit(build_total(count, size, offset, tiles), **options)
        assert run.result() == count * (count - 1 + offset)
        return run

    def compute_from_outputs(**options):
        return compute_total(0, [tiles_run.get_output(index) for index in range(count)], **options)

    def run_command(*arguments):
        command = [sys.executable, "-m", "caravel", *arguments, "--cluster", cluster.cluster_file]
        return subprocess.check_output(list(map(str, command)), text=True).strip()

    def raise_failure():
        with contextlib.suppress(caravel.RunFailedError):
            failed_run.result()

    measure("bind", lambda: build_total(count, size, 0))
    run = measure("static", lambda: compute_total(0))
    if not is_static:
        measure("unchanged", lambda: compute_total(0, reuse=run))
        assert (
            measure("edit", lambda: compute_total(1, reuse=run)).get_info().reused_count
            == 2 * count
        )
        # A shard-local key selects shard 0, which copies the outputs of a run on another shard.
        while (tiles_run := client.submit(build_tiles(count, size))).id.startswith("00"):
            tiles_run.cancel()
        tiles_run.wait()
        measure("get_output", compute_from_outputs)
        key = f"shard-local:{tiles_run.id}"
        measure("other_shard", lambda: compute_from_outputs(idempotency_key=key))
        measure("via_client", lambda: compute_total(0, tiles_run.result()))
        measure("result", tiles_run.result)
        assert measure("iter", lambda: sum(1 for _ in tiles_run.iter_completed())) == count
        measure("replay", lambda: run.replay_task(2))
        measure("replay_join", lambda: run.replay_task(3 * count))
        (failed_run := client.submit(build_total(count, size, None), finish_branches=True)).wait()
        measure("error", raise_failure)
        assert len(measure("failures", failed_run.list_failures)) == count
        submit = "submit", f"{__file__}:build_total", "--wait", count, size
        run_id = measure("cli_submit", lambda: run_command(*submit, 0))
        for name, *arguments in (
            ("cli_reuse", *submit, 1, "--reuse", run_id),
            ("cli_replay", "replay", run_id, 2),
            ("cli_failures", "failures", failed_run.id),
            ("cli_follow", "logs", run_id, "--follow"),
        ):
            measure(name, functools.partial(run_command, *arguments))
    for info in client.list_runs(None):
        client.get_run(info.id).delete()
    return " ".join(f"{name}={time_ms:.{time_ms < 20:d}f}" for name, time_ms in times_ms.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument(
        "cases", nargs="*", default=["10x10000", "2000x10000", "16x30000000"], metavar="COUNTxSIZE"
    )
    parser.add_argument("--static", action="store_true", help="time only bind and a first run")
    options = parser.parse_args()
    with (
        caravel.LocalCluster(workers=options.workers, slots=2, shards=2) as cluster,
        cluster.connect() as client,
    ):
        measure_case(cluster, client, 100, 10_000, options.static)  # Starts the executors.
        for case in options.cases:
            count, size = map(int, case.split("x"))
            print(f"{case} (ms): {measure_case(cluster, client, count, size, options.static)}")


if __name__ == "__main__":
    main()
