"""A patch with which nodes record their rarer code paths, so that a campaign can count them."""

import os
import types

from caravel.store.leader.hints.homes import RunHomes
from caravel.store.leader.lineage_copies import LineageCopies
from caravel.store.leader.output_imports import OutputCopier
from caravel.store.leader.running_tasks import RunningTaskReader
from caravel.store.runs.remainders import RemainderTable
from caravel.store.runs.table import RunTable
from caravel.worker.data.content_relay import ContentRelay
from caravel.worker.data.late_sources import LateSources
from caravel.worker.data.part_fetcher import PartFetcher
from caravel.worker.data.part_server import ServedBundles
from caravel.worker.data.second_sources import SecondSources
from caravel.worker.execution.output_saving import OutputSaver
from caravel.worker.execution.output_spreading import OutputSpreader
from caravel.worker.execution.pin_requests import PinRequests
from caravel.worker.packages.installer import PackageInstaller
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
    "stripe": (OutputSpreader, "plan_stripes", lambda group, *_: group),
    "repeated upload": (OutputSpreader, "_start_attempt", lambda _, x, __: len(x.attempts) > 1),
    "bundle of items": (ServedBundles, "select_parts", lambda *_: True),
    "repeated request for items": (PartFetcher, "_repeat_request", lambda *_: True),
    "save for a retry": (OutputSaver, "save_outputs", lambda *_: True),
    "delayed failure": (RunningTaskReader, "list_attempts", lambda *_: True),
    "relayed literal": (ContentRelay, "handle_location", lambda _, __, x: x.holder),
    "late fetch": (LateSources, "_handle_late_source", lambda *_: True),
    "package installation": (PackageInstaller, "install_packages", lambda *_: True),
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
