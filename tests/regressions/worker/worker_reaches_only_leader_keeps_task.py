# requires: root ip nft
# marks: slow
"""WRK2, WRK4, P1: a worker that reaches the leader but neither follower blocks runs without end.

The store is healthy, and so is a second worker. The first worker executes a task, cannot upload its
output to a majority, and retries forever. Its heartbeats continue, so the task never moves.
`--control` also drops its packets to the leader. Needs root and nft.
"""

import os
import sys

from _remote_machine import REMOTE_HOST, STORE_PORTS, run_command, start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, describe_call, report_outcome, wait_until

import caravel


@caravel.task(timeout=20)
def create_tile(directory):
    (directory / "started").touch()
    wait_until((directory / "released").exists)
    return os.urandom(100_000)


def main():
    with start_machines() as machines, caravel.connect(machines.cluster_file) as client:
        machines.start_worker("remote", is_remote=True)
        (directory := machines.directory / "output").mkdir()
        run = client.submit(create_tile.bind(directory))
        wait_until((directory / "started").exists)
        ports = machines.list_follower_ports()
        port_set = ", ".join(map(str, STORE_PORTS if IS_CONTROL else ports))
        rule = f"ip saddr {REMOTE_HOST} tcp dport {{ {port_set} }} drop"
        chain = f"chain input {{\ntype filter hook input priority 0;\n{rule}\n}}"
        run_command("nft", "-f", "-", input=f"table inet partition {{\n{chain}\n}}\n")
        (directory / "released").touch()
        machines.start_worker("local")
        outcome = describe_call(lambda: len(run.result(HANG_TIMEOUT_S)))
        print(f"stall_reason={run.get_info().stall_reason!r}")
    return report_outcome("result=100000", outcome)


if __name__ == "__main__":
    sys.exit(main())
