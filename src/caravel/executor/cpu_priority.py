"""Keeps the store's replicas responsive on a machine that they share with busy workers.

A separate session for each replica does the same, but starves the workers: Linux gives all
processes of a session one share of the CPU. See journal/cpu-priorities.md.
"""

import os

_NICENESS = 7


def lower_cpu_priority() -> None:
    """Give this process and its children a lower weight, and no preemption when they wake."""
    os.nice(max(_NICENESS - os.nice(0), 0))
    if os.sched_getscheduler(0) == os.SCHED_OTHER:  # Any other policy is the operator's choice.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
