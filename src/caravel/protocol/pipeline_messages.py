"""The requests about registered pipelines."""

import re

from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.identifiers import RunId
from caravel.protocol.limits import MIB
from caravel.protocol.plan import Plan
from caravel.protocol.structs import FrozenRecord, Message, convert_to_exact_str
from caravel.protocol.tasks import BlobReceipt

# It has all pipelines and their runs, so that a firing and its run can be one log entry.
PIPELINE_SHARD_INDEX = 0
MAX_PIPELINE_ARGUMENTS_SIZE = 1 * MIB  # As JSON.
MAX_PIPELINE_SIZE = 1 * MIB  # Of a definition, which each run copies. Its code is in blobs.
MAX_TOTAL_PIPELINE_SIZE = 64 * MIB
PIPELINE_PAGE_SIZE = 500

_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,127}")


def parse_pipeline_name(name: object) -> str:
    if not (isinstance(name, str) and _NAME_PATTERN.fullmatch(name)):
        raise InvalidArgumentError(
            f"the pipeline's {name=!r:.160} must have 1 to 128 ASCII letters, digits, '.', '_' or "
            "'-', and start with a letter or a digit"
        )
    return convert_to_exact_str(name)


class PipelineOrigin(FrozenRecord, frozen=True):
    """The registration from which a run has its code."""

    name: str
    version: int
    user: str  # The owner of the code, who need not be the run's.
    scheduled_at: int | None = None  # A Unix time, if the schedule has started the run.


class PipelineSignature(FrozenRecord, frozen=True):
    parameters: tuple[str, ...]  # Those that take a keyword argument.
    required_parameters: tuple[str, ...]
    accepts_any_name: bool


class PipelineDefinition(FrozenRecord, frozen=True):
    """One registration. The fields from `plan` on are as in `SubmitRun`."""

    name: str
    registration_id: bytes  # Random. It identifies a repeat of the request.
    user: str
    signature: PipelineSignature
    schedule: str | None
    time_zone: str
    plan: Plan  # Its only task has no arguments.
    python_version: str
    package_versions: str
    requirements: tuple[str, ...]
    client_id: bytes
    priority: int
    finish_branches: bool
    pool: str
    is_shared: bool
    is_speculative: bool = False


class RegisterPipeline(Message):
    """Returns `PipelineInfo`."""

    definition: PipelineDefinition
    receipts: list[BlobReceipt]
    read_tokens: list[bytes]
    client_time: float  # Stands in for the clock of a replica that is down.


class SubmitPipeline(Message):
    """Returns a run ID, as `SubmitRun` does. None selects the registration's option."""

    run_id: RunId
    pipeline_name: str
    arguments: str  # A JSON object.
    name: str | None = None
    priority: int | None = None
    idempotency_key: str | None = None
    user: str | None = None
    finish_branches: bool | None = None
    pool: str | None = None
    is_shared: bool | None = None
    parent_run_id: RunId | None = None
    is_speculative: bool | None = None


class GetPipeline(Message):
    """Returns `PipelineInfo`."""

    name: str


class ListPipelines(Message):
    """Returns `list[PipelineInfo]`: by name, up to `PIPELINE_PAGE_SIZE` that the caller may see."""

    after_name: str = ""


class DeletePipeline(Message):
    """Returns None, also if the pipeline is already deleted."""

    name: str
    pipeline_id: str  # A delayed repeat must not delete a later pipeline of that name.


PipelineRequest = RegisterPipeline | SubmitPipeline | GetPipeline | ListPipelines | DeletePipeline
