"""The system scenario with allowed failures, the saves of their readers' inputs, and retries."""

import copy
import functools
import itertools
import random
import zlib
from unittest.mock import patch

from msgspec.structs import replace

from caravel.protocol.client_messages import RunStatus
from caravel.protocol.identifiers import build_output_blob_id, compute_digest
from caravel.protocol.tasks import TaskOutput
from caravel.protocol.worker_messages import SaveOutputs
from caravel.store.commands import AddRetry
from caravel.store.runs.record import encode_record
from caravel.store.runs.retry_records import discard_tainted_outputs
from caravel.store.runs.run import ActiveRun
from tests.simulation import system_scenario, worker, workload
from tests.simulation.promises import PromiseChecker
from tests.simulation.runner import SimulatedRunner
from tests.simulation.store import upload_blob
from tests.simulation.workload import Behavior

FAILURE_DIGEST = compute_digest(b"TaskFailure")
FAILING_BEHAVIORS = Behavior.FAILING, Behavior.KILLS_WORKER
POLL_INTERVAL_S = 0.3
# With these, most runs end while faults are still injected, and so get a retry.
RETRY_DELAY_S = 0.05
MAX_SUBMISSION_TIME_S = 2

_draw_tasks = workload._draw_tasks
_add_output_blob = ActiveRun.add_output_blob


class FailureTask(workload.Task):
    allows_failure = False
    has_failed = False  # The checker sets it once it has verified the cause.

    def compute_digest(self, input_digests, random):
        return FAILURE_DIGEST if self.has_failed else super().compute_digest(input_digests, random)


def _draw_failing_tasks(generator, *arguments):
    tasks, failure_rate = _draw_tasks(generator, *arguments), generator.choice([0.05, 0.2])
    for task in tasks:
        if generator.random() < failure_rate:
            task.behavior = Behavior.FAILING
        task.allows_failure = generator.random() < (
            0.97 if task.behavior in FAILING_BEHAVIORS else 0.5
        )
    return tasks


class FailureWorkload(workload.Workload):
    def _build_template(self, task, blob_id):
        template = super()._build_template(task, blob_id)
        return replace(template, allows_failure=task.allows_failure, retry_delay_s=RETRY_DELAY_S)

    def build_retry(self, generator):
        """Return the workload of a retry, in which most failing functions are repaired."""
        retry = copy.deepcopy(self)
        retry.run_id = "00" + generator.randbytes(7).hex() + self.run_id[16:]
        retry.header = replace(self.header, run_id=retry.run_id, retry_of=self.run_id)
        for task in retry.tasks:
            task.execution_count = task.failure_count = 0
            task.latest_execution, task.has_failed = (0, ""), False
            if task.behavior in FAILING_BEHAVIORS and generator.random() < 0.8:
                task.behavior = Behavior.DETERMINISTIC
        return retry


class FailureRunner(SimulatedRunner):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._saved_keys = set()  # Of the active saves.

    def execute_task(self, spec):
        if not spec.allowed_failure:
            super().execute_task(spec)
            return
        task = self._system.checker.get_task(spec.run_id, spec.task_index)
        task.latest_execution = max(task.latest_execution, (spec.epoch, self._worker.worker_id))
        output = TaskOutput(FAILURE_DIGEST, 100, FAILURE_DIGEST, self._clock.now, 0.0)
        self._worker.process.call_later(0, self.events.handle_task_success, spec, output)

    def execute_batch(self, specs):
        return super().execute_batch(itertools.takewhile(lambda x: not x.allowed_failure, specs))

    def save_output(self, run_id, reference):
        def finish_save(receipts):
            self._saved_keys.remove(key)
            output = receipts and TaskOutput(reference.digest, reference.size, None, 0, 0, receipts)
            self._system.counters["saves" if output else "saves of evicted outputs"] += 1
            if run_id in self._worker.scheduler.state.runs:
                self._worker.scheduler.finish_save(run_id, reference.task_index, output)

        if (key := (run_id, reference.task_index)) in self._saved_keys:
            return
        self._saved_keys.add(key)
        if self._is_local(run_id, reference):
            blob_id = build_output_blob_id(run_id, reference.digest)
            upload_blob(self._system, self._worker.node, self._worker.process, blob_id, finish_save)
        else:
            self._worker.process.call_later(0, finish_save, None)


class FailureWorker(worker.Worker):
    def _handle_store_message(self, message):
        if isinstance(message, SaveOutputs):
            self.scheduler.state.track_run(message.run_id)
            for reference in message.outputs:
                self.runner.save_output(message.run_id, reference)
        super()._handle_store_message(message)


class FailureChecker(PromiseChecker):
    def __init__(self, system):
        super().__init__(system)
        self.final_records = {}  # By run ID.

    def get_task(self, run_id, task_index):
        return self._graphs[run_id].tasks[task_index]

    def _check_tasks(self, workload, record):
        if workload.run_id not in self._graphs:  # No worker of a retry committed these.
            for index in record.reused_indices:
                self._digests[workload.run_id, index] = record.outputs[index].digest
        super()._check_tasks(workload, record)
        allowed_failures = [item for item in record.task_failures if item.is_allowed]
        indices = [failure.task_index for failure in allowed_failures]
        assert len(set(indices)) == len(indices), "a failure is listed twice"
        for failure in allowed_failures:
            if not (task := self.get_task(workload.run_id, failure.task_index)).has_failed:
                assert task.allows_failure, "P1: a failure was allowed without the option"
                self._check_failure(workload, failure)
                self._system.counters["allowed failures"] += 1
                task.has_failed = True
            output = record.outputs[failure.task_index]
            assert not output or output.digest == FAILURE_DIGEST, "P2: a failed task has a value"
        if record.status.is_final:
            self.final_records[workload.run_id] = copy.deepcopy(record)
        if record.status is RunStatus.COMPLETED:
            self._check_saves(record, self._graphs[workload.run_id])

    def _check_status(self, workload, record):
        super()._check_status(workload, record)
        if record.failure and record.failure.failure.kind == "exception":
            index = record.failure.task_index
            is_allowed = self.get_task(workload.run_id, index).allows_failure
            assert not is_allowed or record.outputs[index], "P1: an allowed failure failed its run"

    def _check_saves(self, record, graph):
        """Without a fault, a retry has all that the failed tasks and their readers need."""
        counters = self._system.counters
        if counters["suspicions"] or counters["worker faults"] or counters["refused saves"]:
            return
        for index in record.tainted_indices:
            for input_index in graph.resolve_indices(graph.tasks[index].inputs):
                counters["inputs checked for a save"] += 1
                is_saved = record.outputs[input_index].is_durable
                is_repeated = input_index in record.tainted_indices
                is_reused = input_index in record.reused_indices
                assert is_saved or is_repeated or is_reused, "an input of a retry is not saved"


class RetryingClient(system_scenario.Client):
    """Retries its run if that has allowed failures, and may delete it once the retry is saved."""

    def __init__(self, system):
        super().__init__(system)
        self._should_delete = False
        self._process.call_later(
            MAX_SUBMISSION_TIME_S * self._clock.random.random(), self._upload_code
        )
        self._process.call_later(POLL_INTERVAL_S, self._poll_run)

    def _delete_run(self):
        self._should_delete = True

    def _poll_run(self):
        if self._clock.now > system_scenario.FAULT_DURATION_S - POLL_INTERVAL_S:
            return
        if (record := self._checker.final_records.get(self._run_id)) is None:
            self._process.call_later(POLL_INTERVAL_S, self._poll_run)
        elif record.tainted_indices:
            retry = self._workload.build_retry(self._clock.random)
            self._system.workloads[retry.run_id] = retry
            archive = zlib.compress(encode_record(discard_tainted_outputs(record)), 1)
            self._submit_retry(retry, AddRetry(retry.header, archive, 0))

    def _submit_retry(self, retry, operation):
        def handle_outcome(outcome):
            if outcome == retry.run_id:
                self._checker.saved_run_ids.add(retry.run_id)

        if retry.run_id not in self._checker.saved_run_ids:
            self._send_operation(operation, handle_outcome)
            self._process.call_later(POLL_INTERVAL_S, self._submit_retry, retry, operation)
            return
        self._system.counters["retries"] += 1
        if self._should_delete:
            super()._delete_run()
        self._workload, self._run_id = retry, retry.run_id
        self._poll_run()


def simulate_allowed_failures(seed):
    systems = []

    def create_checker(system):
        systems.append(system)
        return FailureChecker(system)

    @functools.wraps(_add_output_blob)
    def add_output_blob(run, reference, output):
        if not (is_added := _add_output_blob(run, reference, output)):
            systems[0].counters["refused saves"] += 1
        return is_added

    with (
        patch.multiple(workload, Task=FailureTask, _draw_tasks=_draw_failing_tasks),
        patch.object(worker, "SimulatedRunner", FailureRunner),
        patch.object(ActiveRun, "add_output_blob", add_output_blob),
        patch.multiple(
            system_scenario,
            Client=RetryingClient,
            PromiseChecker=create_checker,
            Worker=FailureWorker,
            Workload=FailureWorkload,
        ),
    ):
        has_limits = random.Random(seed).random() < 0.2
        return system_scenario.simulate_system(seed, bool(seed % 2), has_limits)
