"""Checks the promises P1 to P5 at every applied entry and every task execution."""

from caravel.protocol.client_messages import RunStatus
from caravel.protocol.identifiers import build_output_blob_id
from caravel.protocol.task_graph import TaskGraph
from tests.simulation.visible_graph import VisibleGraph
from tests.simulation.workload import Behavior

FAILURE_CAUSES = {
    "exception": Behavior.FAILING,
    "worker_loss": Behavior.KILLS_WORKER,
    "digest_mismatch": Behavior.NONDETERMINISTIC,
}

MAX_ISOLATED_LOSS_COUNT = 4  # From docs/reliability.md, so that the product cannot relax it.


def _list_deferred_indices(record):
    """Return the tasks of a large run that must not be ready until a later `AdvanceRun`."""
    indices = set()
    graph = TaskGraph(record.plan, record.expansions) if record.deferred_tasks else None
    for tasks in record.deferred_tasks:
        if tasks.input_index is None:
            for index in range(tasks.start, tasks.stop):
                if record.reused_indices.keys() >= set(graph.get_inputs(index)):
                    indices.add(index)
        else:
            successors = graph.get_successors(graph.get_result_index(tasks.input_index))
            indices.update(successors[tasks.start : tasks.stop])
    return indices.difference(record.reused_indices)


class PromiseChecker:
    """P5 has no check of its own: it says that the others hold under partitions."""

    def __init__(self, system):
        self.saved_run_ids = set()
        self.cancelled_run_ids = set()
        self.deleted_run_ids = set()
        self.statuses = {}
        self._system = system
        self._absent_worker_ids = set()  # Released, with no command in a later entry.
        self._states = {}  # By log index.
        self._digests = {}  # By run ID and task index, as are the next two.
        self._ready_indices = {}
        self._read_digests = {}
        self._graphs = {}
        self._blob_ids = {}  # By run ID, as is `_failures`.
        self._temporary_blob_ids = {}  # Likewise. A completed run has none.
        self._failures = {}

    def is_finished(self, run_id):
        return run_id in self.statuses and self.statuses[run_id].is_final

    def check_entry(self, index, store, effects):
        state = store.save_snapshot()
        if index in self._states:
            assert state == self._states[index], f"safety: replicas diverge at {index=}"
            return
        self._states[index] = state
        self._system.counters["suspicions"] += len(effects.released_worker_ids)
        self._absent_worker_ids.update(effects.released_worker_ids)
        for run_id, workload in self._system.workloads.items():
            if self.is_finished(run_id):
                assert run_id not in store.state.table.runs, "P4: a finished run is active again"
                is_kept = store.state.get_history_state(run_id) == "finished"
                assert is_kept or run_id in self.deleted_run_ids, "P1: a finished run is lost"
            elif record := store.get_record(run_id):
                self._check_tasks(workload, record)
                self._check_status(workload, record)
            else:
                assert run_id not in self.saved_run_ids, "P1: a saved run is lost"
        self._absent_worker_ids -= store.state.table.worker_ids
        self.check_blobs()

    def _check_tasks(self, workload, record):
        blob_ids = self._blob_ids.setdefault(workload.run_id, {workload.code_blob_id})
        graph = self._graphs.setdefault(workload.run_id, VisibleGraph(workload))
        self._system.counters["expansions"] += graph.add_committed_expansions(record)
        blob_ids.update(template.function_blob_id for template in record.plan.templates)
        held_indices = {index for index, item in record.assignments.items() if item.is_replaceable}
        for assignment in record.assignments.values() if record.finished_at is None else ():
            if (awaited := assignment.awaited_inputs) is not None:
                assert awaited and awaited.keys() <= record.assignments.keys(), (
                    "P1: a restore is blocked by no other restore"
                )
        for index in record.temporary_indices:
            output_indices = graph.resolve_indices(workload.output_indices)
            is_durable = graph.tasks[index].is_checkpoint or index in output_indices
            assert not is_durable, "P4: a checkpoint or an output of the run is temporary"
        self._temporary_blob_ids[workload.run_id] = {
            record.outputs[index].get_blob_id(workload.run_id) for index in record.temporary_indices
        }
        deferred_indices = _list_deferred_indices(record)
        for task_index, task in enumerate(graph.tasks):
            key, output = (workload.run_id, task_index), record.outputs[task_index]
            digest, ready_index = output and output.digest, record.ready_indices[task_index]
            if self._digests.get(key) not in (None, digest):
                self._system.counters["replaced outputs"] += 1
                assert output, "P2: a committed output was removed"
                assert not output.is_durable, "P2: a durable output changed"
            assert self._read_digests.get(key, digest) == digest, "P2: a readable output changed"
            assert self._ready_indices.get(key) in (None, ready_index), "P3: a join fired twice"
            if output and not self._digests.get(key):
                _, worker_id = task.latest_execution
                assert record.commits[task_index].worker_id == worker_id, "an older execution won"
            self._digests[key], self._ready_indices[key] = digest, ready_index
            inputs = graph.resolve_indices(task.inputs)
            is_ready = all(record.outputs[index] and index not in held_indices for index in inputs)
            is_ready &= task_index not in deferred_indices
            assert is_ready == (ready_index is not None), "P3: a join fired early or not at all"
            for index in inputs if is_ready else ():
                self._read_digests.setdefault(
                    (workload.run_id, index), record.outputs[index].digest
                )
            if output and output.is_stored and task_index not in record.temporary_indices:
                blob_ids.add(build_output_blob_id(workload.run_id, digest))
            if is_ready and output is None and not (record.failure or workload.is_limited(task)):
                assert task_index in record.assignments, "P1: a ready task has no ownership record"
        if workload.max_concurrency is not None and not record.status.is_final:
            self._check_concurrency(workload, record, graph)

    def _check_concurrency(self, workload, record, graph):
        def count_permits(index):
            """A task counts twice from its first second attempt on."""
            faults = record.fault_counts.get(index)
            return 2 if faults and faults.second_attempt_count else 1

        indices = {index for index, task in enumerate(graph.tasks) if workload.is_limited(task)}
        indices -= {item.task_index for item in record.task_failures if not item.is_allowed}
        ready_count = sum(
            count_permits(index)
            for index in indices
            if record.ready_indices[index] is not None and record.outputs[index] is None
        )
        self._system.counters["entries with a limited task"] += (
            ready_count > workload.max_concurrency
        )
        expected = min(ready_count, workload.max_concurrency)
        permit_count = sum(map(count_permits, indices & record.assignments.keys()))
        assert permit_count == expected, "max_concurrency is not exact"

    def _check_status(self, workload, record):
        graph = self._graphs[workload.run_id]
        previous_status = self.statuses.get(workload.run_id)
        transition = previous_status, record.status
        assert transition != (RunStatus.RUNNING, RunStatus.PENDING), "P4: the status moved back"
        self.statuses[workload.run_id] = record.status
        # With `finish_branches` a run ends after its failure, whose cause must hold in this entry.
        if record.failure != self._failures.get(workload.run_id):
            self._failures[workload.run_id] = record.failure
            self._check_failure(workload, record.failure)
        if not record.status.is_final:
            return
        for index, expected in graph.compute_sequential_digests().items():
            assert self._digests[workload.run_id, index] in (None, expected), "P2: a wrong result"
        if record.status is RunStatus.COMPLETED:
            self._system.counters["completed runs"] += 1
            assert not record.assignments, "a run completed during an execution"
            for output in map(
                record.outputs.__getitem__, graph.resolve_indices(workload.output_indices)
            ):
                assert output.is_stored or output.inline_data, "P4: a run output is not durable"
        else:
            assert record.failure is not None, "P1: a run failed without a cause"

    def _check_failure(self, workload, run_failure):
        kind = run_failure.failure.kind
        self._system.counters[f"failed runs ({kind})"] += 1
        if kind == "cancelled":
            assert workload.run_id in self.cancelled_run_ids, "P1: nobody cancelled the run"
            return
        task_index = run_failure.task_index
        task = self._graphs[workload.run_id].tasks[task_index]
        if kind == "declined":
            has_faults = (
                self._system.counters["worker faults"] or self._system.counters["suspicions"]
            )
            assert task.declining_nodes, "P1: no worker declined the task"
            assert has_faults or task.declining_nodes >= set(self._system.worker_nodes), (
                "P1: a worker could have run the declined task"
            )
            return
        if kind == "worker_loss" and self._has_reached_loss_limit(workload.run_id, task_index):
            self._system.counters["runs failed by injected worker losses"] += 1
            return
        assert task.behavior is FAILURE_CAUSES[kind], f"P1: {task} failed its run: {run_failure}"
        assert not (kind == "digest_mismatch" and task.is_checkpoint), "P2: a checkpoint was lost"

    def _has_reached_loss_limit(self, run_id, task_index):
        """Return whether injected faults alone removed enough workers that ran only this task."""
        absent_count = sum(
            (run_id, task_index) in worker.isolated_claims.values()
            for worker_id, worker in self._system.workers.items()
            if worker_id in self._absent_worker_ids and not worker.was_killed_by_task
        )
        return absent_count >= MAX_ISOLATED_LOSS_COUNT

    def check_blobs(self):
        stored_ids = set().union(
            *(replica.disk.blob_ids for replica in self._system.shard.list_member_machines())
        )
        for run_id, blob_ids in self._blob_ids.items():
            blob_ids = blob_ids | self._temporary_blob_ids[run_id]
            assert run_id in self.deleted_run_ids or blob_ids <= stored_ids, "P4: a blob is lost"

    def check_execution(self, spec):
        graph = self._graphs[spec.run_id]
        task = self._system.workloads[spec.run_id].get_task(spec.task_index, spec.arguments)
        assert task is graph.tasks[spec.task_index], "P2: a task of a rejected graph started"
        inputs = graph.resolve_indices(task.inputs)
        committed_digests = [self._read_digests.get((spec.run_id, index)) for index in inputs]
        assert None not in committed_digests, "P3: a task started before its inputs were committed"
        read_digests = [output.digest for output in spec.inputs]
        assert read_digests == committed_digests, "P2: a task read an uncommitted output"

    def check_execution_counts(self):
        """Without a suspicion or a lost output, only a retry repeats a function."""
        counters = self._system.counters
        if counters["suspicions"] or counters["worker faults"]:
            return
        counters["seeds checked for exactly-once execution"] += 1
        for workload in self._system.workloads.values():
            for task in workload.tasks:
                assert task.execution_count <= 1 + task.failure_count, f"exactly once: {task}"
