"""Keeps the store's replicas responsive on a machine that they share with busy workers.

A separate session for each replica does the same, but starves the workers: Linux gives all
processes of a session one share of the CPU. See journal/cpu-priorities.md.
"""

import os

# A replica has the weight of five workers. With lighter workers, fetches time out under load.
WORKER_NICENESS = 7
# On a saturated machine tasks should wait, not the worker that answers fetches for all of them.
EXECUTOR_NICENESS = 12


def lower_cpu_priority(niceness: int) -> None:
    """Give this process and its children a lower weight, and no preemption when they wake."""
    os.nice(max(niceness - os.nice(0), 0))
    if os.sched_getscheduler(0) == os.SCHED_OTHER:  # Any other policy is the operator's choice.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
