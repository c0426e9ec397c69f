"""Applies workers' commands to one run of a `RunTable`."""

import itertools

from msgspec.structs import replace

from caravel.graph.partition.merging import partition_graph
from caravel.protocol.identifiers import (
    compute_content_blob_id,
    generate_retry_run_id,
    generate_run_id,
)
from caravel.protocol.plan import Plan, TaskTemplate, pack_indices
from caravel.protocol.recovery_messages import compute_fingerprint
from caravel.protocol.tasks import AttemptFailure, BlobReceipt, TaskOutput
from caravel.protocol.worker_messages import (
    AdoptOutputs,
    ClaimTasks,
    CommitTask,
    FailAttempt,
    RestoreOutputs,
)
from caravel.store.leader.restore_planner import Survey, build_restore_plan
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.record import RunHeader, decode_record, encode_record
from caravel.store.runs.retry_records import checkpoint_mismatched_function
from caravel.store.runs.table import RunTable

CODE_BLOB_ID = compute_content_blob_id(b"code")


def _pack_rows(rows):
    offsets = itertools.accumulate(map(len, rows), initial=0)
    return pack_indices(offsets), pack_indices(itertools.chain(*rows))


def build_plan(inputs, task_templates=None, output_indices=None):
    """`inputs` and `task_templates` have one item per task. By default the sinks are outputs."""
    task_templates = task_templates or [build_template()] * len(inputs)
    templates = list(dict.fromkeys(task_templates))
    successors = [[] for _ in inputs]
    for task_index, row in enumerate(inputs):
        for input_index in row:
            successors[input_index].append(task_index)
    sink_indices = [index for index, row in enumerate(successors) if not row]
    empty_rows = _pack_rows([[] for _ in inputs])
    slot_counts = [template.cpu_count for template in task_templates]
    return Plan(
        len(inputs),
        templates,
        pack_indices(map(templates.index, task_templates)),
        *_pack_rows(inputs),
        *_pack_rows(successors),
        *empty_rows,
        *empty_rows,
        literal_blob_ids=[],
        output_indices=pack_indices(output_indices or sink_indices),
        inline_blobs={},
        stored_blob_ids=list(dict.fromkeys(template.function_blob_id for template in templates)),
        metadata=b"",
        group_indices=pack_indices(partition_graph(inputs, successors, slot_counts)),
    )


def build_template(name="function", **fields):
    return replace(TaskTemplate(name, CODE_BLOB_ID, None, 2, None, False), **fields)


class _PlanningTable(RunTable):
    """Plans restores at once, as a leader would after a survey that every live worker answers."""

    def __init__(self, driver, snapshot=None):
        super().__init__(driver.context, snapshot)
        self._driver = driver

    def apply_command(self, command):
        super().apply_command(command)
        self._plan_restores()

    def release_worker(self, worker_id, *arguments, **options):
        self._driver.copies.pop(worker_id, None)
        super().release_worker(worker_id, *arguments, **options)
        self._plan_restores()

    def _plan_restores(self):
        for run in [item for item in self.runs.values() if item.ownership.unplanned_indices]:
            for command in build_restore_plan(run, self._driver.build_survey(run)).commands:
                if isinstance(command, AdoptOutputs):
                    super().apply_command(command)
                else:
                    self.plan_restores(command)


class TableDriver:
    """A holder stores its outputs unless `evicted_indices` has them. `copies` is by worker."""

    def __init__(self, context):
        self.context = context
        self.table = _PlanningTable(self)
        self.evicted_indices, self.copies, self.silent_ids = set(), {}, set()

    def build_survey(self, run):
        survey = Survey(run.record.outputs.copy(), unanswered_ids=set(self.silent_ids))
        for worker_id in sorted((self.table.worker_ids | self.copies.keys()) - self.silent_ids):
            survey.fingerprints[worker_id] = {
                compute_fingerprint(index, output.digest)
                for index, output in enumerate(run.record.outputs)
                if index in self.copies.get(worker_id, ())
                or (output and output.holder == worker_id and index not in self.evicted_indices)
            }
        return survey


class RunDriver(TableDriver):
    def __init__(self, inputs, names=None, **template_fields):
        super().__init__(ApplyContext(lambda receipts, blob_ids: bool(receipts) or not blob_ids))
        self.header = RunHeader(generate_run_id(0), None, "user", 0)
        names = names or ["function"] * len(inputs)
        plan = build_plan(inputs, [build_template(name, **template_fields) for name in names])
        self.table.add_run(self.header, plan)
        self.record = self.get_active_run().record

    def get_active_run(self):
        return self.table.runs[self.header.run_id]

    def apply_command(self, command_type, worker_id, *fields):
        self.context.log_index += 1
        self.context.outbox.clear()
        command = command_type(worker_id, self.context.log_index, self.header.run_id, *fields)
        self.table.apply_command(command)
        return self.context.outbox[-1][1]

    def claim_task(self, worker_id, task_index, is_starting=False):
        tasks = [(task_index, self.record.epochs[task_index])]
        specs = self.apply_command(ClaimTasks, worker_id, tasks, False, is_starting).specs
        return specs[0] if specs else None

    def is_durable(self, task_index):
        """Return whether a worker would upload the task's output."""
        if task_index not in self.record.assignments or self.record.status.is_final:
            return False
        return self.get_active_run().build_spec(task_index).is_durable

    def commit_task(
        self, worker_id, task_index, digest=b"first", epoch=0, is_restore=None, **fields
    ):
        output = replace(TaskOutput(digest, 10**6, None, 0.0, 0.0), **fields)
        if "receipts" not in fields and (output.returned_graph or self.is_durable(task_index)):
            output.receipts = [BlobReceipt(0, 0, 0)]
        epoch = epoch or self.record.epochs[task_index]
        if is_restore is None:
            is_restore = self.record.outputs[task_index] is not None
        return self.apply_command(CommitTask, worker_id, task_index, epoch, output, is_restore, 8)

    def fail_attempt(self, worker_id, task_index, kind, type_name="OSError"):
        epoch, failure = (
            self.claim_task(worker_id, task_index).epoch,
            AttemptFailure(kind, type_name, ""),
        )
        self.apply_command(FailAttempt, worker_id, task_index, epoch, failure)

    def report_output(self, worker_id, task_index):
        outputs = [(task_index, self.record.outputs[task_index].generation)]
        return self.apply_command(RestoreOutputs, worker_id, outputs)

    def restore_snapshot(self):
        self.table = _PlanningTable(self, self.table.create_snapshot())
        self.record = self.get_active_run().record

    def retry_run(self):
        assert self.record.status == "failed"
        failed_record = decode_record(encode_record(checkpoint_mismatched_function(self.record)))
        self.header = replace(self.header, run_id=generate_retry_run_id(self.header.run_id))
        self.table.add_run(self.header, failed_record.plan, failed_record)
        self.record = self.get_active_run().record
