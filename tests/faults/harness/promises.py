"""The promises of docs/reliability.md, as checks of the records of one run."""

import collections

from tests.faults.harness.recording_client import TRANSIENT_ERRORS
from tests.faults.harness.values import compute_literal_token, compute_token

_STATUS_RANKS = {"pending": 0, "running": 1, "completed": 2, "failed": 2}
_FINAL_RANK = 2


class RunHistory:
    def __init__(self, records, deletions, released_worker_ids):
        self.records = records
        self.deletions = deletions
        self.released_worker_ids = released_worker_ids
        self.submits = [record for record in records if record["type"] == "submit"]
        self.graph = self.submits[0]["graph"] if self.submits else None
        self.run_ids = {record["run_id"] for record in self.list_answers("submit")}
        self.observations = [record for record in records if "status" in record]
        statuses = {record["status"] for record in self.observations}
        self.final_statuses = statuses & {"completed", "failed"}
        self.executions = self.list_answers("execution")
        # The load lists the tasks of final runs only.
        self.tasks = next((record["tasks"] for record in self.list_answers("tasks")), None)
        self.failure = next(
            (record["failure"] for record in records if record.get("failure")), None
        )

    def list_answers(self, record_type):
        return [
            item for item in self.records if item["type"] == record_type and "error" not in item
        ]

    def list_errors(self, error_name):
        return [record for record in self.records if record.get("error") == error_name]

    def may_be_deleted(self, request):
        """Return whether a deletion that covers this run had started when `request` ended."""
        times = [record.get("finished_at") or 0 for record in self.observations]
        finished_at = max([self.submits[0]["unix_time"], *times])
        # A repeated deletion succeeds, so one that finds no run shows a loss and excuses nothing.
        own_deletions = [
            record
            for record in self.records
            if record["type"] == "delete" and record.get("error") != "RunNotFoundError"
        ]
        return any(not is_before(request, deletion) for deletion in own_deletions) or any(
            finished_at < deletion["finished_before"] and not is_before(request, deletion)
            for deletion in self.deletions
        )


def is_before(first, second):
    return first["clock"] == second["clock"] and first["end"] < second["start"]


def check_run_is_saved(run):
    if len(run.run_ids) > 1:
        yield "P1", f"one idempotency key gave run_ids={sorted(run.run_ids)}"
    confirmations = run.list_answers("submit") + run.observations
    for request in run.list_errors("RunNotFoundError"):
        was_saved = any(is_before(confirmation, request) for confirmation in confirmations)
        if was_saved and not run.may_be_deleted(request):
            yield "P1", f"a saved run is lost: {request['message']}"
    is_refused = all("error" in item and not item.get("possible_run_id") for item in run.submits)
    if is_refused and run.executions:
        yield "P1", f"tasks executed although submit reported {run.submits[0]['message']!r}"


def check_run_ends(run):
    for timeout in run.list_answers("timeout"):
        promise = "P1" if timeout["request"]["type"] == "wait" else "P4"
        yield promise, f"no answer in timeout_s={timeout['timeout_s']:.0f}: {timeout['request']}"
    if run.run_ids and not run.list_errors("RunNotFoundError"):
        if not run.final_statuses:
            yield "P1", "the run was never reported as completed or failed"
        elif run.final_statuses == {"completed"} and not run.list_answers("result"):
            yield "P4", "the outputs of the completed run were never read"


def check_failure_reason(run):
    kind = run.graph["kind"]
    if kind == "failing" and "completed" in run.final_statuses:
        yield "P2", "the run completed although one of its tasks always raises"
    if run.failure:
        failure_kind, task_name, _ = run.failure
        was_cancelled = any(record["type"] == "cancel" for record in run.records)
        is_expected = (kind, failure_kind, task_name) in [
            ("failing", "exception", "raise_error"),
            ("memory", "digest_mismatch", "compute_nondeterministic"),
        ]
        if not is_expected and not (failure_kind == "cancelled" and was_cancelled):
            yield "failure", f"a run of kind={kind} failed with {run.failure}"


def check_reads_are_committed(run):
    """Each task has one visible output, which is committed and which that task returned."""
    visible_digests = collections.defaultdict(set)
    for execution in run.executions:
        numbers = run.graph["inputs"][execution["number"]]
        for number, digest in zip(numbers, execution["inputs"], strict=True):
            visible_digests[number].add(digest)
    for result in run.list_answers("result"):
        for number, (digest, _, _) in zip(run.graph["outputs"], result["outputs"], strict=True):
            visible_digests[number].add(digest)
    producers = {execution["output"]: execution["number"] for execution in run.executions}
    committed_digests = {digest for _, digest, _, _ in run.tasks or []}
    for number, digests in visible_digests.items():
        if len(digests) > 1:
            yield "P2", f"task {number} has several visible outputs: {sorted(digests)}"
        if any(producers.get(digest, number) != number for digest in digests):
            yield "P2", f"another task's output was read as that of task {number}"
        if run.tasks and any(committed_digests.isdisjoint(item.split("/")) for item in digests):
            yield "P3", f"an uncommitted output of task {number} was read: {sorted(digests)}"


def check_single_expansion(run):
    nonces = collections.defaultdict(set)
    for record in run.list_answers("graph"):
        nonces[record["number"]].add(record["nonce"])
    for number, graph_nonces in nonces.items():
        if len(graph_nonces) > 1:
            yield "P2", f"tasks of {len(graph_nonces)} graphs that task {number} returned executed"


def check_sequential_result(run):
    graph, key = run.graph, run.submits[0]["key"]
    results = {repr(item["outputs"]): item["outputs"] for item in run.list_answers("result")}
    if len(results) > 1:
        yield "P4", f"the result changed between reads: {list(results)}"
    for outputs in results.values():
        provenance = {tuple(entry) for _, _, entries in outputs for entry in entries}
        nonces = dict(provenance)
        if len(nonces) < len(provenance):
            yield "P2", f"the result derives from two outputs of one task: {sorted(provenance)}"
            continue
        tokens = []
        for number, inputs in enumerate(graph["inputs"]):
            input_tokens = [tokens[index] for index in inputs]
            if number in graph["literal_readers"]:
                input_tokens.append(compute_literal_token(key))
            tokens.append(compute_token(key, number, input_tokens, nonces.get(number)))
        expected = [tokens[number] for number in graph["outputs"]]
        actual = [token for _, token, _ in outputs]
        if actual != expected:
            yield "P2", f"result={actual} differs from the sequential result={expected}"


def check_log_order(run):
    """A task becomes ready in the entry that commits its last input, and commits afterwards."""
    deferrable_indices = _list_deferrable_indices(run)
    for index, (inputs, _, ready_index, commit_index) in enumerate(run.tasks or []):
        input_indices = [run.tasks[input_index][3] for input_index in inputs]
        expected = None if None in input_indices else max(input_indices, default=ready_index)
        if ready_index is None and index in deferrable_indices and run.final_statuses == {"failed"}:
            expected = None
        if ready_index != expected and not _may_await_replacement(run, inputs):
            yield "P3", f"task index={index} has ready_index={ready_index}, expected={expected}"
        if commit_index is None:
            if run.final_statuses == {"completed"}:
                yield "P3", f"the run completed without a commit of task index={index}"
        elif ready_index is None or commit_index <= ready_index:
            yield "P3", f"task index={index} has {commit_index=} and {ready_index=}"


def _list_deferrable_indices(run):
    """Return the readers of each wide fan-out that its commit does not release at once."""
    readers = collections.defaultdict(list)
    segment_size = run.graph and run.graph.get("segment_task_count")
    for index, (inputs, *_) in enumerate(run.tasks if segment_size and run.tasks else []):
        for input_index in inputs:
            readers[input_index].append(index)
    wide_fan_outs = [indices for indices in readers.values() if len(indices) > segment_size]
    return {index for indices in wide_fan_outs for index in indices[segment_size // 2 :]}


def _may_await_replacement(run, input_indices):
    """A run can fail while a join waits for a lost input of which no reader has been ready."""
    producers = run.list_answers("tasks")[0]["large_output_producers"]
    unread_indices = {index for index, worker in producers if worker in run.released_worker_ids}
    for inputs, _, ready_index, _ in run.tasks:
        if ready_index is not None:
            unread_indices.difference_update(inputs)
    return run.final_statuses == {"failed"} and not unread_indices.isdisjoint(input_indices)


def check_status_order(run):
    statuses = run.final_statuses | ({"failed"} if run.list_errors("RunFailedError") else set())
    if len(statuses) > 1:
        yield "P4", "the run was reported both as completed and as failed"
    ranks = [(record, _STATUS_RANKS[record["status"]]) for record in run.observations]
    ranks += [(record, _FINAL_RANK) for record in run.list_answers("cancel")]
    counts = [(record, record["committed_count"]) for record in run.list_answers("status")]
    for measurements in (ranks, counts):
        for earlier, later in _find_regressions(measurements):
            yield "P4", f"the status moved backward from {earlier} to {later}"
    final_counts = {count for record, count in counts if record["status"] in run.final_statuses}
    if len(final_counts) > 1:
        yield "P4", f"a final run has committed_counts={sorted(final_counts)}"


def _find_regressions(measurements):
    """Yield pairs of requests of which the second started later and returned a lower value."""
    events = sorted(
        (record[boundary], boundary == "end", index)
        for index, (record, _) in enumerate(measurements)
        for boundary in ("start", "end")
    )
    maxima = {}
    for _, is_end, index in events:
        record, value = measurements[index]
        maximum_record, maximum = maxima.get(record["clock"], (None, -1))
        if is_end and value > maximum:
            maxima[record["clock"]] = (record, value)
        elif not is_end and value < maximum:
            yield maximum_record, record


def check_deletion(run):
    for deletion in run.deletions:
        if run.run_ids & deletion["run_ids"]:
            for record in run.observations:
                if is_before(deletion, record):
                    yield "P4", f"a deleted run was found again: {record}"


def check_error_types(run):
    permitted_errors = (None, "RunNotFoundError", "RunFailedError", *TRANSIENT_ERRORS)
    for record in run.records:
        if record.get("error") not in permitted_errors:
            yield "error", f"{record['type']} raised {record['error']}: {record['message']}"


def check_single_execution(run):
    """Holds only if no worker was lost or suspected."""
    counts = collections.Counter(execution["number"] for execution in run.executions)
    for number in run.graph.get("speculative_numbers", ()):
        del counts[number]
    if repeated_numbers := sorted(number for number, count in counts.items() if count > 1):
        yield "exactly-once", f"tasks {repeated_numbers} executed more than once"


CHECKS = (
    check_run_is_saved,
    check_run_ends,
    check_failure_reason,
    check_reads_are_committed,
    check_single_expansion,
    check_sequential_result,
    check_log_order,
    check_status_order,
    check_deletion,
    check_error_types,
)
