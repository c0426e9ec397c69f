"""Simulated executions and uploads, on the production fetch and memory logic."""

import itertools

from caravel.protocol.identifiers import build_output_blob_id
from caravel.protocol.limits import MAX_INLINE_OUTPUT_SIZE
from caravel.protocol.tasks import AttemptFailure, TaskOutput
from tests.simulation.data_plane import LINK_RATE
from tests.simulation.store import upload_blob
from tests.simulation.workload import RETRY_COUNT, Behavior

BATCH_DURATION_S = 0.003


def _build_key(run_id, output):
    return run_id, output.task_index, output.digest


class SimulatedRunner:
    """Implements `Runner`."""

    def __init__(self, worker, system):
        self.events = None
        self._worker, self._system, self._clock = worker, system, system.clock
        self._store, self._fetcher = worker.data_plane.store, worker.data_plane.fetcher
        self.prefetch_outputs = self._fetcher.prefetch_outputs
        self.clear_suspicion = self._fetcher.sources.clear_loss
        self.mark_consumed = self._store.mark_consumed
        self.mark_lineage_copies = self._store.mark_lineage_copies
        self.list_fingerprints = self._store.list_fingerprints
        self.export_outputs = self._store.export_outputs
        self.release_run = worker.data_plane.release_run
        self.is_memory_scarce = self._store.memory.is_memory_scarce

    def _is_local(self, run_id, output):
        stored = self._store.get_object(_build_key(run_id, output))
        return output.inline_data is not None or stored is not None

    def retain_outputs(self, run_id, outputs):
        return [item for item in outputs if self._store.mark_primary(_build_key(run_id, item))]

    def copy_outputs(self, run_id, outputs, on_done):
        def report_copies(*_):
            on_done(self.retain_outputs(run_id, outputs))

        if self._fetcher.fetch_inputs(run_id, outputs, 1.0, report_copies):
            report_copies()

    def fetch_inputs(self, spec, urgency_key):
        def report_result(missing, error):
            self._system.counters["unreachable inputs"] += len(missing)
            if not self._fetcher.fetch_count:
                self.events.handle_link_idle()
            self.events.handle_inputs_fetched(spec, missing)

        return self.request_inputs(spec, urgency_key, report_result)

    def request_inputs(self, spec, urgency_key, on_done):
        return self._fetcher.fetch_inputs(
            spec.run_id, spec.inputs, urgency_key, on_done, spec.task_index
        )

    def list_input_keys(self, spec):
        return [_build_key(spec.run_id, item) for item in spec.inputs if item.inline_data is None]

    def pin_inputs(self, spec):
        return self._store.pin_objects(self.list_input_keys(spec))

    def _has_inputs(self, spec):
        return all(map(self._store.get_object, self.list_input_keys(spec)))

    def release_inputs(self, spec):
        self._system.counters["released inputs"] += 1
        self._fetcher.release_inputs(spec.run_id, spec.inputs, spec.task_index)

    def is_awaiting_executor(self, spec):
        return False

    def suspend_task(self, spec):
        """Refuse, as for a task with a socket. `suspension_scenario` has a runner that accepts."""
        self._worker.process.call_later(0, self.events.handle_suspension, spec, False)

    def execute_task(self, spec):
        if not self._has_inputs(spec):
            self._worker.process.call_later(0, self.events.handle_task_interrupted, spec)
            return
        task = self._system.workloads[spec.run_id].get_task(spec.task_index, spec.arguments)
        if self._worker.node in task.declining_nodes:
            failure = AttemptFailure("declined", "ImportError", "injected")
            self._worker.process.call_later(0, self.events.handle_task_failure, spec, failure)
            return
        self._record_execution(spec)
        objects = self.pin_inputs(spec)
        self._worker.process.call_later(task.duration_s, self._store.unpin_objects, objects)
        self._worker.process.call_later(task.duration_s, self._finish_execution, spec, task)

    def execute_batch(self, specs):
        batch = []
        for spec in specs:
            if not self._has_inputs(spec):
                break
            batch.append(spec)
        if batch:
            self._worker.process.call_later(BATCH_DURATION_S, self._end_batch, batch)
        return len(batch)

    def _end_batch(self, batch):
        def can_continue(spec):
            task = self._system.workloads[spec.run_id].get_task(spec.task_index, spec.arguments)
            return task.behavior is Behavior.DETERMINISTIC and task.duration_s < BATCH_DURATION_S

        finished_specs = list(itertools.takewhile(can_continue, batch[:-1]))
        last_spec, *revoked_specs = batch[len(finished_specs) :]
        self._system.counters["batches"] += 1
        self.events.handle_slot_transferred(last_spec)
        for spec in finished_specs:
            self._finish_execution(spec, self._record_execution(spec))
        for spec in revoked_specs:
            self.events.handle_task_interrupted(spec)
        self.execute_task(last_spec)

    def _record_execution(self, spec):
        self._system.checker.check_execution(spec)
        task = self._system.workloads[spec.run_id].get_task(spec.task_index, spec.arguments)
        task.execution_count += 1
        task.latest_execution = max(task.latest_execution, (spec.epoch, self._worker.worker_id))
        self._system.counters["restores" if spec.expected_digest else "executions"] += 1
        return task

    def _finish_execution(self, spec, task):
        if task.behavior is Behavior.KILLS_WORKER:
            self._worker.was_killed_by_task = True
            self._system.kill_worker(self._worker)
            return
        if task.behavior is Behavior.FAILING or (
            task.behavior is Behavior.FLAKY and task.failure_count < RETRY_COUNT
        ):
            task.failure_count += 1
            self.events.handle_task_failure(
                spec, AttemptFailure("exception", "ValueError", "injected")
            )
            return
        if task.behavior is Behavior.RETURNS_GRAPH:
            workload = self._system.workloads[spec.run_id]
            graph, digest = workload.draw_returned_graph(self._clock.random, task)
            output = TaskOutput(digest, 0, None, self._clock.now, task.duration_s)
            output.returned_graph = graph
            self._start_upload(spec, output)
            self.events.handle_slot_released(spec)
            return
        digest = task.compute_digest([output.digest for output in spec.inputs], self._clock.random)
        output = TaskOutput(digest, task.output_size, None, self._clock.now, task.duration_s)
        is_restore = spec.expected_digest is not None
        if task.output_size <= MAX_INLINE_OUTPUT_SIZE and not is_restore:
            output.inline_data = digest
        elif spec.run_id in self._worker.scheduler.state.runs:
            key, is_primary = (spec.run_id, spec.task_index, digest), not spec.is_durable
            self._worker.data_plane.add_output(key, task.output_size, is_primary)
        if spec.is_durable and output.inline_data is None:
            self._start_upload(spec, output)
            self.events.handle_slot_released(spec)
        else:
            self.events.handle_task_success(spec, output)

    def upload_output(self, spec, output):
        self._system.counters["stale receipts"] += 1
        self._start_upload(spec, output)

    def _start_upload(self, spec, output):
        def report_success(receipts):
            output.receipts = receipts
            self.events.handle_task_success(spec, output)

        blob_id = build_output_blob_id(spec.run_id, output.digest)
        if output.returned_graph:
            [blob_id] = output.returned_graph.plan.stored_blob_ids
        upload_blob(self._system, self._worker.node, self._worker.process, blob_id, report_success)

    def discard_output(self, run_id, task_index, digest):
        self._store.discard_object((run_id, task_index, digest))

    def get_link_rate(self):
        return LINK_RATE

    def get_memory_size(self):
        return self._store.memory.used_size
