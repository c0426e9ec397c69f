# marks: slow
"""A second `caravel worker` with the same name deletes the first one's spill files (DUR6, WRK20).

Both use the same cluster directory, as when a second service starts beside the systemd unit's
`--name %H`. No node fails. With --control, the second worker has another name.
"""

import os
import sys
import time

from _deployment import Cluster
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

import caravel

TILE_COUNT = 12
TILE_SIZE = 16 * 2**20


@caravel.task
def load_tile(index, call_directory):
    with open(os.path.join(call_directory, f"{index}-{time.time_ns()}"), "w"):
        return os.urandom(TILE_SIZE)


@caravel.task
def read_headers(*tiles):
    return [bytes(tile[:8]) for tile in tiles]


@caravel.task
def wait_for_file(headers, directory):
    open(os.path.join(directory, "waiting"), "w").close()
    while not os.path.exists(os.path.join(directory, "continue")):
        time.sleep(0.1)
    return headers


@caravel.task
def compare_headers(headers, *tiles):
    return headers == [bytes(tile[:8]) for tile in tiles]


def main():
    with Cluster() as cluster:
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        options = ["worker", "--slots", 2, "--memory-limit", "64MiB", "--name"]
        cluster.start_process("worker-first", *options, "host")
        call_directory = cluster.root / "calls"
        call_directory.mkdir()
        with caravel.connect(cluster.cluster_file) as client:
            tiles = [load_tile.bind(index, str(call_directory)) for index in range(TILE_COUNT)]
            headers = wait_for_file.bind(read_headers.bind(*tiles), str(cluster.root))
            run = client.submit(compare_headers.bind(headers, *tiles))
            wait_until((cluster.root / "waiting").exists, description="the waiting task")
            cluster.start_process("worker-second", *options, "other" if IS_CONTROL else "host")
            second = cluster.processes["worker-second"]
            wait_until(
                lambda: cluster.read_output("worker-second") or second.poll() is not None,
                description="the start",
            )
            (cluster.root / "continue").touch()
            try:
                outcome = run.result(HANG_TIMEOUT_S)
            except caravel.CaravelError as error:
                outcome = f"{type(error).__name__}: {error}"[:200]
        got = {"outcome": outcome, "call_count": len(list(call_directory.iterdir()))}
    expected = {"outcome": True, "call_count": TILE_COUNT}
    return report_outcome(expected, got, got == expected)


if __name__ == "__main__":
    sys.exit(main())
