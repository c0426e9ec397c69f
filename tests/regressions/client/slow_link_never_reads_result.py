# requires: root ip tc
# marks: slow
"""P4, DUR2, API5: a client on a 10 Mbit/s link can never read a completed run's result.

The run has 5,000 outputs of 3,500 bytes, which the store sends in one reply of 18 MB. That takes
15 s. The client replaces its connection after 10 s without a complete message, and starts again.
`--control` has outputs of 5,000 bytes: they are larger, but are sent as blobs. Needs root.
"""

import os
import subprocess
import sys
import time

from _remote_machine import start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, describe_call, report_outcome

import caravel

OUTPUT_COUNT = 5000
OUTPUT_SIZE = 5000 if IS_CONTROL else 3500


def read_result(cluster_file, run_id):
    start_time = time.monotonic()
    with caravel.connect(cluster_file) as client:
        outcome = describe_call(lambda: len(client.get_run(run_id).result(HANG_TIMEOUT_S)))
    print(f"elapsed_s={time.monotonic() - start_time:.0f}", file=sys.stderr)
    print(outcome)


def main():
    with start_machines() as machines, caravel.connect(machines.cluster_file) as client:
        machines.start_worker("local")
        run = client.submit(caravel.task(os.urandom).map([OUTPUT_SIZE] * OUTPUT_COUNT))
        print(f"status={run.wait(HANG_TIMEOUT_S)}")
        machines.limit_link_rate("10mbit")
        command = [*machines.remote_prefix, sys.executable, __file__, "--read"]
        command += [str(machines.cluster_file), run.id]
        outcome = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout.strip()
    return report_outcome(f"result={OUTPUT_COUNT}", outcome)


if __name__ == "__main__":
    sys.exit(read_result(*sys.argv[2:]) if "--read" in sys.argv else main())
