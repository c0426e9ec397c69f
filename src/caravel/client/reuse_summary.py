"""Counts for each function the reused tasks, and the reasons why the others executed."""

import dataclasses

from caravel.protocol.client_messages import RerunReason, RunInfo, TaskInfo


@dataclasses.dataclass(slots=True)
class FunctionReuse:
    """How many tasks of one function took an earlier output, and why the others did not."""

    name: str
    task_count: int = 0
    reused_count: int = 0
    reasons: list[RerunReason] = dataclasses.field(default_factory=list)


def summarize_reuse(info: RunInfo, tasks: list[TaskInfo]) -> list[FunctionReuse]:
    functions: dict[str, FunctionReuse] = {}
    other_reasons: dict[str, RerunReason] = {}  # For tasks that `submit` did not compare.
    run_reason = next((item for item in info.rerun_reasons if not item.function), None)
    for task in tasks:
        function = functions.setdefault(task.name, FunctionReuse(task.name))
        function.task_count += 1
        function.reused_count += task.is_reused
        if not task.is_reused and (run_reason or (info.reuse_of and task.parent_index is not None)):
            kind, name = (run_reason.kind, run_reason.name) if run_reason else ("returned", "")
            reason = RerunReason(task.name, kind, name, 0, task.index)
            other_reasons.setdefault(task.name, reason).task_count += 1
    for reason in (*info.rerun_reasons, *other_reasons.values()):
        if reason.function in functions:
            functions[reason.function].reasons.append(reason)
    return list(functions.values())
