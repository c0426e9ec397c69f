"""Keeps the store's replicas responsive on a machine that they share with busy workers.

With autogroup scheduling, Linux divides the CPU between sessions by their niceness, and only then
between a session's processes by theirs. See sched(7) and journal/cpu-priorities.md.
"""

import os
from pathlib import Path

# A replica has the weight of five workers. With lighter workers, fetches time out under load.
WORKER_NICENESS = 7
# On a saturated machine tasks should wait, not the worker that answers fetches for all of them.
EXECUTOR_NICENESS = 12
# Without `CAP_SYS_ADMIN`, a machine's processes can set one session's niceness per interval.
SESSION_NICENESS_INTERVAL_MS = 100


def lower_cpu_priority(niceness: int) -> None:
    """Give this process and its children a lower weight, and no preemption when they wake."""
    os.nice(max(niceness - os.nice(0), 0))
    if os.sched_getscheduler(0) == os.SCHED_OTHER:  # Any other policy is the operator's choice.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


def lower_session_priority(pid: int, niceness: int) -> bool:
    """Set the niceness of the session of `pid`. Return False if the call must be repeated later."""
    try:
        Path(f"/proc/{pid}/autogroup").write_text(str(niceness))
    except OSError as error:  # A kernel without autogroup scheduling lacks the file.
        return not isinstance(error, BlockingIOError)
    return True
