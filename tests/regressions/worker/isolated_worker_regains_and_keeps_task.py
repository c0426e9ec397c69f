# requires: root nft
# marks: slow
"""A worker that reaches only the leader keeps its task without end, if a healthy one starts later.

It gives the task up once, gets it again as the only worker, and then never reports the fault again.
With `--control`, the healthy worker starts before the first report.
"""

import os
import sys

from _remote_machine import REMOTE_HOST, run_command, start_machines
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    append_line,
    count_lines,
    describe_call,
    poll_until,
    report_outcome,
    wait_until,
)

import caravel


@caravel.task(timeout=20)
def create_tile(directory):
    append_line(directory / "started", "")
    wait_until((directory / "released").exists)
    return os.urandom(100_000)


def drop_packets_to_followers(machines):
    port_set = ", ".join(map(str, machines.list_follower_ports()))
    rule = f"ip saddr {REMOTE_HOST} tcp dport {{ {port_set} }} drop"
    chain = f"chain input {{\ntype filter hook input priority 0;\n{rule}\n}}"
    table = "table inet partition"
    run_command("nft", "-f", "-", input=f"add {table}\nflush {table}\n{table} {{\n{chain}\n}}\n")


def main():
    with start_machines() as machines, caravel.connect(machines.cluster_file) as client:
        machines.start_worker("remote", is_remote=True)
        (directory := machines.directory / "output").mkdir()
        run = client.submit(create_tile.bind(directory))
        wait_until((directory / "started").exists)
        drop_packets_to_followers(machines)
        (directory / "released").touch()

        def has_task_restarted():
            drop_packets_to_followers(machines)  # A busy machine can cause an election.
            return count_lines(directory / "started") >= 2

        assert IS_CONTROL or poll_until(has_task_restarted, 240, interval_s=3)
        machines.start_worker("local")
        outcome = describe_call(lambda: len(run.result(HANG_TIMEOUT_S)))
        print(f"stall_reason={run.get_info().stall_reason!r}")
    return report_outcome("result=100000", outcome)


if __name__ == "__main__":
    sys.exit(main())
