"""A patch with which a small cluster and small runs take the paths of the largest ones."""

import types

from msgspec.structs import force_setattr

from caravel.protocol import limits
from caravel.store.leader import key_transfers, run_advancer, run_windows, staging
from caravel.store.runs import columns
from caravel.store.runs.rules import CURRENT_RULES
from caravel.worker.scheduling import subsets

SEGMENT_TASK_COUNT = 6
_VALUES = {
    limits: {"SEGMENT_TASK_COUNT": SEGMENT_TASK_COUNT},
    columns: {"SEGMENT_LENGTH": 5},
    staging: {"PART_SIZE": 4096},
    run_advancer: {"MIN_READY_SEGMENT_COUNT": 1, "READY_TASKS_PER_SLOT": 0},
    run_windows: {"MIN_WINDOW_COST": 2, "MAX_WINDOW_COST": 8},
    subsets: {"SUBSETS_PER_WORKER": 1, "MIN_SUBSET_SIZE": 1, "IDLE_POLLED_SHARD_COUNT": 1},
    key_transfers: {"SCANNED_KEY_COUNT": 3},
}


def lower_thresholds():
    def set_values():
        force_setattr(CURRENT_RULES, "segment_task_count", SEGMENT_TASK_COUNT)
        for module, values in _VALUES.items():
            assert values.keys() <= vars(module).keys(), f"{module} lacks one of {values=}"
            vars(module).update(values)

    return types.SimpleNamespace(start=set_values)
