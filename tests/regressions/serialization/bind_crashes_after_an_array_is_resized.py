"""`bind` reads freed memory after `resize(..., refcheck=False)` of a global array (VAL2).

The program has no view of the array. It runs in a child process, which gets SIGSEGV.
With --control it assigns the result of `np.resize`.
"""

import subprocess
import sys

import numpy as np
from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
SAMPLES = np.zeros(5_000_000)


@caravel.task
def count_samples():
    return len(SAMPLES)


if __name__ == "__main__" and "--child" in sys.argv:
    nodes = [count_samples.bind() for _ in range(3)]
    if IS_CONTROL:
        SAMPLES = np.resize(SAMPLES, 9_000_000)
    else:
        SAMPLES.resize(9_000_000, refcheck=False)
    nodes.append(count_samples.bind())
    with caravel.connect(sys.argv[-1]) as client:
        print(client.submit(nodes).result(TIMEOUT_S)[-1])
elif __name__ == "__main__":
    with start_value_cluster() as cluster:
        command = [sys.executable, *sys.argv, "--child", cluster.cluster_file]
        child = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=2 * TIMEOUT_S)
    exit_with_verdict((0, "9000000"), (child.returncode, child.stdout.strip()))
