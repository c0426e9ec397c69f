"""The log's commands about pipelines. Only a leader evaluates cron expressions and reads clocks."""

from caravel.protocol.pipeline_messages import PipelineDefinition
from caravel.protocol.structs import Message
from caravel.protocol.tasks import BlobReceipt


class PutPipeline(Message):
    definition: PipelineDefinition
    credential_id: str  # Of the registering client. Empty for the nodes' cluster file.
    receipts: list[BlobReceipt]
    next_run_at: int | None  # Unused if the previous version has the same schedule.


class AdvanceSchedule(Message):
    """A compare-and-swap of a pipeline's `next_run_at`, from `due_at`.

    As a field of `AddRun`, it saves that run for `due_at`. By itself, it records missed times.
    """

    name: str
    registration_id: bytes
    due_at: int
    next_run_at: int | None
    missed_times: tuple[int, ...] = ()
