"""Sample the Python stacks of each worker and replica into the files of $PROFILE_DIRECTORY.

Put this directory on PYTHONPATH, and read the files with `summarize_profiles.py`. The timer counts
CPU time, so unlike py-spy it covers a thousand processes that are mostly idle.
"""

import os
import signal
import sys

SAMPLE_PERIOD_S = 0.02


def record_stack(signal_number, frame):
    names = []
    while frame and frame.f_code.co_name != "run":
        names.append(frame.f_code.co_qualname)
        frame = frame.f_back
    with open("/proc/self/comm") as file:
        role = file.read().partition("-")[0].strip()
    with open(os.path.join(os.environ["PROFILE_DIRECTORY"], role), "a") as file:
        file.write(";".join(reversed(names)) + " 1\n")


def start_sampling():
    if "caravel.cluster.node_process" in sys.modules and "caravel.cluster.local" not in sys.modules:
        signal.signal(signal.SIGPROF, record_stack)
        signal.setitimer(signal.ITIMER_PROF, 4 * SAMPLE_PERIOD_S, SAMPLE_PERIOD_S)


os.register_at_fork(after_in_child=start_sampling)
