# requires: root ip nft
# marks: slow
"""WRK6, DUR10: a firewall resets a live holder's connections for 4 s, and its run fails at once.

In 0.4.0 any close that the leader did not start was the worker's exit, so a `DigestMismatch` skipped
the 12 s in which the holder may return. `--control` drops the same packets. Needs root and nft.
"""

import os
import sys
import time

from _remote_machine import REMOTE_HOST, run_command, start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, describe_call, report_outcome, wait_until

import caravel


@caravel.task
def create_archive():
    return os.urandom(100_000)


@caravel.task
def measure_archive(archive, marker_path):
    if not marker_path.exists():
        marker_path.touch()
        time.sleep(15)
    return len(archive)


def block_remote_host(action):
    chains = [
        f"chain {hook} {{\ntype filter hook {hook} priority 0;\n"
        f"ip {field} {REMOTE_HOST} tcp flags & rst == 0 {action}\n}}\n"
        for hook, field in [("input", "saddr"), ("output", "daddr")]
    ]
    run_command("nft", "-f", "-", input=f"table inet partition {{\n{''.join(chains)}}}\n")


def main():
    with start_machines() as machines, caravel.connect(machines.cluster_file) as client:
        machines.start_worker("remote", is_remote=True)
        (directory := machines.directory / "output").mkdir()
        run = client.submit(measure_archive.bind(create_archive.bind(), directory / "started"))
        wait_until((directory / "started").exists)
        machines.start_worker("local")
        block_remote_host("drop" if IS_CONTROL else "reject with tcp reset")
        run.list_running_tasks()  # The leader sends the worker a packet.
        time.sleep(4)
        run_command("nft", "delete", "table", "inet", "partition")
        outcome = describe_call(lambda: run.result(HANG_TIMEOUT_S))
    return report_outcome("result=100000", outcome)


if __name__ == "__main__":
    sys.exit(main())
