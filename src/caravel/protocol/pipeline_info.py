"""What the store reports about a registered pipeline. Times are Unix times."""

from caravel.protocol.client_messages import RunStatus
from caravel.protocol.identifiers import RunId
from caravel.protocol.structs import FrozenRecord, Record


class PipelineRun(FrozenRecord, frozen=True):
    id: RunId
    status: RunStatus
    submitted_at: float
    scheduled_at: int | None


class PipelineInfo(Record):
    """See `Client.list_pipelines`."""

    name: str
    id: str  # The same for all versions, and new after a deletion.
    user: str
    version: int
    registered_at: float
    is_shared: bool
    pool: str
    parameters: list[str]
    required_parameters: list[str]
    schedule: str | None
    time_zone: str
    next_run_at: int | None
    last_run: PipelineRun | None
    missed_count: int
    missed_times: list[int]  # The latest ones, oldest first.
    stall_reason: str | None  # Why the pipeline starts no runs.
