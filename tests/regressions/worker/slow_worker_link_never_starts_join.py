# requires: root ip tc
# marks: slow
"""P1, DUR10: a healthy worker on a 10 Mbit/s link never starts a wide join.

The join's spec has 5,000 inline checkpoints of 3,500 bytes, and takes 15 s to arrive. Neither side
counts the bytes of an incomplete message as activity, so the connection is closed at each attempt.
With LINK_RATE=30mbit the run completes, after one false suspicion.
`--control` has checkpoints of 5,000 bytes: they are larger, but are stored as blobs. Needs root.
"""

import os
import sys

from _remote_machine import start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, describe_call, report_outcome, wait_for_run

import caravel

INPUT_COUNT = 5000
INPUT_SIZE = 5000 if IS_CONTROL else 3500


def main():
    with start_machines() as machines, caravel.connect(machines.cluster_file) as client:
        machines.start_worker("remote", is_remote=True)
        machines.limit_link_rate(os.environ.get("LINK_RATE", "10mbit"))
        tiles = caravel.task(os.urandom, checkpoint=True).map([INPUT_SIZE] * INPUT_COUNT)
        run = client.submit(caravel.task(len).bind(tiles))
        wait_for_run(run)
        outcome = describe_call(lambda: run.result(HANG_TIMEOUT_S))
        print(f"the join has loss_count={run.list_tasks()[-1].loss_count}")
    return report_outcome(f"result={INPUT_COUNT}", outcome)


if __name__ == "__main__":
    sys.exit(main())
