"""The compiled form of a graph, as the client submits it and the store keeps it."""

from array import array
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from caravel.protocol.identifiers import BlobId
from caravel.protocol.output_forms import ItemReaders
from caravel.protocol.resources import Need, Resources
from caravel.protocol.structs import FrozenRecord, Record

USER_KEY_SIZE = 8  # A prefix of `client_key` that depends only on the user.
RANDOM_SEEDS_SIZE = 24
GENERATOR_SEED_SIZE = 8

WorkerSelector = tuple[str | None, Resources]
"""A task's `pool` and `resources`. Tasks with equal ones share groups and package versions."""


class ConcurrencyLimit(FrozenRecord, frozen=True):
    function: str  # The tasks of a run with the same value are counted together.
    max_concurrency: int


class TaskTemplate(FrozenRecord, frozen=True):
    """What the tasks of one function with one set of options have in common."""

    name: str
    function_blob_id: BlobId
    environment_blob_id: BlobId | None  # Shipped modules and environment variables.
    retries: int
    timeout_s: float | None
    is_checkpoint: bool
    requires_isolation: bool = False  # Set by the leader: the submitter lacks the cluster secret.
    cpu_count: int = 1  # The slots that a task occupies, and the threads that it may use.
    memory_size: int = 0  # Bytes that a running task reserves of its worker's memory limit.
    # Set by the leader. Runs share executors only if they have the same key, and never without one.
    client_key: bytes = b""
    package_versions: str = ""  # Set by the leader. A worker with others declines the task.
    retry_delay_s: float | None = None  # Before the first retry. None selects the default.
    concurrency_limit: ConcurrencyLimit | None = None  # It requires `is_checkpoint`.
    # Of an inline blob: see `literal_lists`. Without it, each task lists its function's literals.
    literal_list_id: BlobId | None = None
    relays_literals: bool = False  # Workers look for a peer's copy before they read the store's.
    pool: str | None = None  # None selects the run's.
    resources: Resources = ()
    package_requirements: tuple[str, ...] = ()  # Set by the leader. It needs an environment.
    package_lock: str = ""  # Set by `LockPackages`. See `package_locks`.
    allows_failure: bool = False  # After its last attempt, its output is a `caravel.TaskFailure`.
    item_readers: ItemReaders | None = None
    is_preemptible: bool = True  # A far more urgent task may suspend it.
    is_speculative: bool | None = None  # None if neither the task nor its run has the option.
    is_run_speculative: bool = False  # The default for the graph that a task returns.

    def get_selector(self) -> WorkerSelector:
        return self.pool, self.resources

    def add_run_speculation(self) -> "TaskTemplate":
        """Apply `submit(speculative=True)`, which a task's own option overrides."""
        return replace(
            self, is_speculative=self.is_speculative is not False, is_run_speculative=True
        )

    def build_need(self, run_pool: str) -> Need:
        return Need(self.pool or run_pool, self.resources, self.cpu_count, self.memory_size)


class Plan(Record):
    """Tasks in depth-first topological order, as flat arrays.

    Fields named `*_offsets` and `*_indices` are packed by `pack_indices`. An offsets array has
    `task_count + 1` items and delimits each task's part of the field after it (CSR).
    """

    task_count: int
    templates: list[TaskTemplate]
    template_indices: bytes
    input_offsets: bytes
    input_indices: bytes  # Distinct within a task, and each less than the task's index.
    successor_offsets: bytes
    successor_indices: bytes  # The transpose of the inputs, ascending within a task.
    argument_offsets: bytes
    arguments: bytes  # Opaque outside `caravel.serialization`.
    literal_offsets: bytes
    literal_indices: bytes  # Into `literal_blob_ids`: the blobs that a task's arguments refer to.
    literal_blob_ids: list[BlobId]
    output_indices: bytes  # Distinct. Every task is an output or an ancestor of one.
    inline_blobs: dict[BlobId, bytes]
    stored_blob_ids: list[BlobId]  # Every referenced blob that is not in `inline_blobs`.
    metadata: bytes  # An encoded `RunMetadata`.
    python_version: str | None = None  # Set by the leader. Older stored plans have none.
    random_seeds: bytes = b""  # See `serialization.random_seeds`. Empty before 0.4.0.
    # By task index, the seeds that differ from `build_task_seed`. The store sets them for `reuse`.
    task_seeds: dict[int, bytes] = {}
    # Each task's group, which is placed on one worker. A hint, and empty in plans of 0.5.0.
    group_indices: bytes = b""
    # The block of positions from which the tasks of returned graphs take their seeds.
    seed_block_index: int = 0
    # Each task's position in the order that also has a task for each `node[key]`. It selects the
    # task's seed. Empty if it is the task's index.
    seed_positions: bytes = b""
    # For each task, the task whose row of inputs it has. Empty without `edge_sets`.
    input_owner_indices: bytes = b""
    successor_owner_indices: bytes = b""  # Likewise.
    # Set while the per-task fields are compressed: their original sizes. See `plan_packing`.
    column_sizes: list[int] = []


class ReturnedGraph(Record):
    """A graph that a task returned. The last task of `plan` is its only output."""

    plan: Plan
    # These tasks of `plan` stand for inputs of the returning task, at these positions.
    input_positions: dict[int, int]
    call_keys: list[bytes] = []  # By task index, in a run that may reuse outputs for them.
    unmet_need: str | None = None  # Set by the leader if no worker can run one of its tasks.


def build_task_seed(plan_seeds: bytes, position: int) -> bytes:
    return plan_seeds and plan_seeds + position.to_bytes(4, "little")


def list_seed_streams(task_seed: bytes) -> list[tuple[int, bytes]]:
    """Return the offset and the seed of each generator. A program may seed only one of them."""
    return [
        (offset, task_seed[offset : offset + GENERATOR_SEED_SIZE] + task_seed[RANDOM_SEEDS_SIZE:])
        for offset in range(0, RANDOM_SEEDS_SIZE, GENERATOR_SEED_SIZE)
    ]


def pack_indices(values: Iterable[int]) -> bytes:
    """Pack `values` as little-endian unsigned 32-bit integers."""
    return array("I", values).tobytes()


def unpack_indices(data: bytes) -> Sequence[int]:
    return memoryview(data).cast("I")
