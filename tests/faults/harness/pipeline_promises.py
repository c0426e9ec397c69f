"""The promises for runs of the pipeline load, which share outputs and delete each other."""

from tests.faults.harness import promises


def count_allowed_failures(run):
    records = [item for item in run.list_answers("status") if item["status"] == "completed"]
    return max((record["failed_count"] for record in records), default=0)


def check_allowed_failures(run):
    """A pipeline has at most one, which occurs only while its gate is closed."""
    if (count := count_allowed_failures(run)) > (not run.graph["is_gate_open"]):
        yield "failure", f"a run after method={run.graph['method']} has failed_count={count}"


def check_pipeline_result(run):
    results = {repr(item["outputs"]): item["outputs"] for item in run.list_answers("result")}
    if len(results) > 1:
        yield "P4", f"the result changed between reads: {list(results)}"
    expected = run.graph["tokens_after_failure" if count_allowed_failures(run) else "tokens"]
    for outputs in results.values():
        if (tokens := [token for token, _ in outputs]) != expected:
            yield "P2", f"result={tokens} differs from the sequential result={expected}"
        provenance = {
            tuple(entry)
            for index, (_, entries) in enumerate(outputs)
            if index not in run.graph["imported_indices"]
            for entry in entries
        }
        if len(dict(provenance)) < len(provenance):
            yield "P2", f"the result derives from two outputs of one task: {sorted(provenance)}"


def check_pipeline_failure(run):
    """Every function is deterministic, apart from checkpoints, remainders and masked elements."""
    if run.failure:
        kind, _, message = run.failure
        was_cancelled = any(record["type"] == "cancel" for record in run.records)
        is_gate = "until the run is retried" in message and not run.graph["is_gate_open"]
        if not (is_gate or (kind == "cancelled" and was_cancelled)):
            yield "failure", f"a run after method={run.graph['method']} failed with {run.failure}"


def check_sources_are_found(run):
    may_be_deleted = run.graph["is_source_deleted"] or run.deletions
    for submit in run.submits:
        if submit.get("error") == "RunNotFoundError" and not may_be_deleted:
            yield "P1", f"a saved run is lost: {submit['message']}"


def check_own_deletion(run):
    for deletion in run.list_answers("delete"):
        for record in run.observations:
            if promises.is_before(deletion, record):
                yield "P4", f"a deleted run was found again: {record}"


PIPELINE_CHECKS = (
    promises.check_run_is_saved,
    promises.check_run_ends,
    promises.check_status_order,
    promises.check_error_types,
    check_pipeline_result,
    check_pipeline_failure,
    check_allowed_failures,
    check_sources_are_found,
    check_own_deletion,
)
