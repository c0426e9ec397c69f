"""Caravel with default settings, through its public client."""

import argparse
import functools
from collections import Counter
from typing import Any

import caravel
from benchmarks.engines import EngineClient, Submission
from benchmarks.engines.caravel_clusters import CappedCluster, LoopbackCluster, RunningCluster
from benchmarks.harness.slot_usage import count_overlaps
from benchmarks.harness.task_table import TaskTable
from benchmarks.workloads.continent import ContinentWorkflow, NodeGraph
from benchmarks.workloads.workflow import Graph, Workflow
from caravel.client.critical_path import PathSegment, find_critical_path
from caravel.protocol.client_messages import TaskInfo
from caravel.protocol.identifiers import get_worker_host


def start_cluster(options: argparse.Namespace) -> RunningCluster:
    if options.cluster:
        return RunningCluster(options.cluster)
    return CappedCluster(options) if options.link_mbit else LoopbackCluster(options)


def find_last_input(task: TaskInfo, tasks: list[TaskInfo]) -> TaskInfo:
    return max((tasks[index] for index in task.inputs), key=lambda source: source.commit_index)


def describe_delay(segment: PathSegment, tasks: list[TaskInfo]) -> str:
    task = tasks[segment.task_index]
    input_mb = sum(tasks[index].size for index in task.inputs) / 1e6
    return (
        f"{segment.phase} {segment.duration_s:.2f} s: {task.name} on {get_worker_host(task.worker)}"
        f", reading {input_mb:.1f} MB in {len(task.inputs)} inputs"
    )


class Client(EngineClient):
    def __init__(self, options: argparse.Namespace, address: str) -> None:
        self._client = caravel.connect(address)
        self._is_speculative = getattr(options, "speculative", False)

    def submit_graph(self, graph: Graph, keys: list[Any], user: str) -> Submission:
        # 0.5.0 refuses the option, whatever its value.
        options = {"user": user} | ({"speculative": True} if self._is_speculative else {})
        if isinstance(graph, NodeGraph):
            run = self._client.submit([graph.bind_output()], timeout=None, **options)
        else:
            run = self._client.submit_graph(graph, keys, **options)
        return Submission(run.id, run.wait, run.result)

    def close(self) -> None:
        self._client.close()

    def explain_run(self, run_id: str | None) -> dict[str, Any]:
        analysis = self._client.get_run(run_id).analyze_tasks()
        segments = sorted(analysis.path.segments, key=lambda segment: -segment.duration_s)
        delays = [x for x in segments if x.phase != "execute" and x.task_index is not None]
        return {
            "findings": analysis.report.findings,
            "longest_delays": [describe_delay(segment, analysis.tasks) for segment in delays[:3]],
        }

    def describe_unfinished_run(self, run_id: str) -> dict[str, Any]:
        tasks = self._client.get_run(run_id).list_tasks()
        intervals = [(task.started_at, task.finished_at) for task in tasks if task.finished_at]
        return {"running_tasks": count_overlaps(intervals)} if intervals else {}

    def describe_run(self, run_id: str | None, workflow: Workflow) -> dict[str, Any]:
        run = self._client.get_run(run_id)
        if isinstance(workflow, ContinentWorkflow):
            return {"saved_duration_s": (info := run.get_info()).finished_at - info.submitted_at}
        tasks = run.list_tasks()
        edges = [(tasks[index], task) for task in tasks for index in task.inputs]

        @functools.cache
        def compute_recomputation_s(task_index: int) -> float:
            """Return the duration of the longest chain of restores that ends at the task."""
            sources = [tasks[index] for index in tasks[task_index].inputs]
            return max(
                (
                    source.finished_at - source.started_at + compute_recomputation_s(source.index)
                    for source in sources
                    if source.restore_count
                ),
                default=0.0,
            )

        read_indices = {source.index for source, _ in edges}
        info = run.get_info()
        path = find_critical_path(info, tasks)
        remote_reads = {(a.index, b.worker) for a, b in edges if a.worker != b.worker}
        successors = [task for task in tasks if task.inputs]
        return {
            "tasks": TaskTable.from_tasks(tasks, path, info.submitted_at, workflow),
            "remote_read_size": sum(tasks[index].size for index, _ in remote_reads),
            "successor_count": len(successors),
            "kept_successor_count": sum(
                task.worker == find_last_input(task, tasks).worker for task in successors
            ),
            "waiting_tasks": count_overlaps([(task.ready_at, task.started_at) for task in tasks]),
            "running_tasks": count_overlaps(
                [(task.started_at, task.finished_at) for task in tasks]
            ),
            "commit_counts_by_ms": Counter(
                str(round(1e3 * (task.committed_at - task.finished_at)))
                for task in tasks
                # The commit of a run output includes its upload, and a restore can move its time.
                if task.index in read_indices and not task.restore_count
            ),
            "repeated_task_count": sum(
                bool(task.loss_count or task.restore_count or task.attempts > 1) for task in tasks
            ),
            "phases_s": path.phase_durations_s,
            "edge_size": sum(source.size for source, _ in edges),
            "local_edge_size": sum(a.size for a, b in edges if a.worker == b.worker),
            "commits_per_second": Counter(int(task.committed_at) for task in tasks),
            "is_touched": any(task.loss_count or task.restore_count for task in tasks),
            "takeovers": [
                (task.started_at, task.committed_at, compute_recomputation_s(task.index))
                for task in tasks
                if task.loss_count and not task.restore_count
            ],
        }
