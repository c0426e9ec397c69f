"""Checks all record files and node logs under some directories, in bounded memory."""

import collections
import contextlib
import dataclasses
import json
import re
import tempfile
import zlib

import msgspec

from tests.faults.harness.pipeline_promises import PIPELINE_CHECKS, count_allowed_failures
from tests.faults.harness.promises import CHECKS, RunHistory, check_single_execution
from tests.faults.harness.recording_client import TRANSIENT_ERRORS
from tests.faults.harness.records import CLUSTER_KEY
from tests.faults.harness.time_bound import TimeBound
from tests.support import find_paths

_PARTITION_SIZE = 32 << 20
_MAX_EXAMPLE_COUNT = 8  # Per promise.
_TRACEBACK_MARKERS = ("Traceback (most recent call last)", "Fatal Python error", '"exception":')
_RELEASE_PATTERN = re.compile(r'"releasing worker_id=([^"]+)"')


@dataclasses.dataclass
class Report:
    counts: collections.Counter = dataclasses.field(default_factory=collections.Counter)
    violations: collections.Counter = dataclasses.field(default_factory=collections.Counter)
    examples: list[str] = dataclasses.field(default_factory=list)
    max_run_duration_s: float = 0.0

    def add_violation(self, promise, description):
        self.violations[promise] += 1
        if self.violations[promise] <= _MAX_EXAMPLE_COUNT:
            self.examples.append(f"{promise}: {description[:3000]}")

    def __str__(self):
        return json.dumps(vars(self), indent=1, sort_keys=True)


def check_history(directories, expects_single_execution=False, time_margin_s=None):
    """With `time_margin_s`, also check each run against a `TimeBound`."""
    report, time_bound = Report(), TimeBound(time_margin_s)
    checks = CHECKS + ((check_single_execution,) if expects_single_execution else ())
    time_checks = () if time_margin_s is None else (time_bound.check_run,)
    checks, pipeline_checks = checks + time_checks, PIPELINE_CHECKS + time_checks
    deletions, released_worker_ids = [], _check_node_logs(directories, report)
    for key, records in _group_records(_find_files(directories, "*.records"), report):
        if key == CLUSTER_KEY:
            deletions = _check_cluster_records(records, report, time_bound)
            continue
        run = RunHistory(records, deletions, released_worker_ids)
        if run.graph is None:
            report.counts["runs without a client record"] += 1
            continue
        _count_run(run, report)
        # One violation per run and promise.
        run_checks = pipeline_checks if run.graph["kind"] == "pipeline" else checks
        for promise, text in dict(item for check in run_checks for item in check(run)).items():
            report.add_violation(promise, f"key={key} run_ids={sorted(run.run_ids)}: {text}")
    if not report.counts["runs"] or not report.counts["executions"]:
        report.add_violation("harness", f"no run or no execution is recorded in {directories}")
    return report


def _check_node_logs(directories, report):
    """Report tracebacks, and return the IDs of the workers that a leader has released."""
    released_worker_ids = set()
    for path in _find_files(directories, "logs/*.log*"):
        report.counts["node logs"] += 1
        text = path.read_text(errors="replace")
        released_worker_ids.update(_RELEASE_PATTERN.findall(text))
        if offsets := [text.find(marker) for marker in _TRACEBACK_MARKERS if marker in text]:
            report.add_violation("traceback", f"{path}: {text[max(0, min(offsets) - 200) :]}")
    return released_worker_ids


def _find_files(directories, pattern):
    return sorted({path for directory in directories for path in find_paths(directory, pattern)})


def _group_records(paths, report):
    """Yield each key with its records, `CLUSTER_KEY` first."""
    partition_count = sum(path.stat().st_size for path in paths) // _PARTITION_SIZE + 1
    cluster_key = CLUSTER_KEY.encode()
    with contextlib.ExitStack() as files:
        partitions = [
            files.enter_context(tempfile.TemporaryFile()) for _ in range(partition_count + 1)
        ]
        for path in paths:
            with path.open("rb") as record_file:
                for line in filter(None, map(bytes.strip, record_file)):
                    key = line.partition(b" ")[0]
                    index = 0 if key == cluster_key else 1 + zlib.crc32(key) % partition_count
                    partitions[index].write(line + b"\n")
        for partition in partitions:
            partition.seek(0)
            groups = collections.defaultdict(list)
            for line in partition:
                key, _, text = line.decode(errors="replace").partition(" ")
                try:
                    record = msgspec.json.decode(text)
                except msgspec.DecodeError:
                    report.counts["partial records"] += 1
                else:
                    record["key"] = key
                    groups[key].append(record)
            yield from groups.items()


def _check_cluster_records(records, report, time_bound):
    """Count the faults and operations, and return the deletions."""
    deletions = []
    for record in records:
        if record["type"] == "deletion":
            deletions.append(record | {"run_ids": set(record["run_ids"])})
            report.counts["deleted runs"] += len(record["run_ids"])
        elif record["type"] == "path":
            report.counts[f"path {record['name']}"] += 1
        else:
            time_bound.add_fault(record)
            report.counts[f"{record['type']}s"] += 1
            report.counts[f"{record['type']} {record['name']}"] += 1
        if "error" in record:
            report.add_violation(record["type"], str(record))
    return deletions


def _count_run(run, report):
    counts = report.counts
    counts["runs"] += 1
    if method := run.graph.get("method"):
        counts[f"runs completed after {method}"] += "completed" in run.final_statuses
        counts["runs completed with an allowed failure"] += bool(count_allowed_failures(run))
        counts["runs of Dask"] += run.graph.get("is_dask", False)
        counts["deleted runs"] += len(run.list_answers("delete"))
    counts["runs completed"] += "completed" in run.final_statuses
    if run.failure:
        counts[f"runs failed: {run.failure[0]}"] += 1
    counts["executions"] += len(run.executions)
    executed_numbers = {execution["number"] for execution in run.executions}
    counts["executions repeated"] += len(run.executions) - len(executed_numbers)
    counts["status reads"] += len(run.list_answers("status"))
    counts["result reads"] += len(run.list_answers("result"))
    counts["transient errors"] += sum(len(run.list_errors(name)) for name in TRANSIENT_ERRORS)
    for record in run.list_answers("tasks")[:1]:
        counts["tasks taken over"] += record["loss_count"]
        counts["outputs restored"] += record["restore_count"]
        duration_s = round(record["start"] - run.submits[0]["start"], 2)
        report.max_run_duration_s = max(report.max_run_duration_s, duration_s)
