"""A patch with which nodes record their rarer code paths, so that a campaign can count them."""

import os
import types

from caravel.store.leader.hints.homes import RunHomes
from caravel.store.leader.lineage_copies import LineageCopies
from caravel.store.leader.output_imports import OutputCopier
from caravel.store.runs.remainders import RemainderTable
from caravel.store.runs.table import RunTable
from caravel.worker.data.second_sources import SecondSources
from caravel.worker.execution.pin_requests import PinRequests
from caravel.worker.scheduling.moves import TaskMover
from tests.faults.harness.records import CLUSTER_KEY, append_record

# Each condition takes the method's result and arguments. Each replica records what it applies.
_PATHS = {
    "pin": (PinRequests, "handle_result", lambda _, message: message.is_pinned),
    "copy of a foreign pin": (OutputCopier, "_replace_foreign_pins", lambda ids, _: ids),
    "spec with a remainder": (
        RemainderTable,
        "complete_spec",
        lambda _, spec, *others: spec.committed_form and spec.committed_form.remainder,
    ),
    "planned recovery": (RunTable, "plan_restores", lambda *_: True),
    "lineage copy": (LineageCopies, "_copy_if_due", lambda is_copied, *_: is_copied),
    "input sent to a collector": (RunHomes, "route_output", lambda result, *_: result[0]),
    "second source": (SecondSources, "_pop_idle_source", lambda source, _: source),
    "late start": (TaskMover, "move_unstarted_tasks", lambda *_: True),
}


def record_paths():
    def start_patches():
        for name, (owner, method_name, condition) in _PATHS.items():
            setattr(owner, method_name, _wrap_method(name, getattr(owner, method_name), condition))

    return types.SimpleNamespace(start=start_patches)


def _wrap_method(name, method, condition):
    def call_and_record(instance, *arguments):
        result = method(instance, *arguments)
        if condition(result, *arguments):
            record = {"type": "path", "name": name}
            append_record(os.environ["FAULT_DIRECTORY"], "nodes", CLUSTER_KEY, record)
        return result

    return call_and_record
