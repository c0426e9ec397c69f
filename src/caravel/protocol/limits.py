"""All size, count and rate limits."""

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30

MAX_FRAME_SIZE = 64 * MIB
MAX_SHARD_COUNT = 256

MAX_TASK_COUNT = 250_000
MAX_EDGE_COUNT = 2_000_000
MAX_PLAN_SIZE = 30 * MIB
MAX_NAME_LENGTH = 256
MAX_PRIORITY = 100
MAX_ERROR_SIZE = 32 * KIB

# Outputs up to these sizes travel inside their commit.
MAX_INLINE_OUTPUT_SIZE = 512
MAX_INLINE_DURABLE_OUTPUT_SIZE = 4 * KIB
# Code and literals up to this size travel inside the plan.
MAX_INLINE_BLOB_SIZE = 32 * KIB

# A task fails its run when it has killed this many executors.
MAX_EXECUTOR_CRASH_COUNT = 4
# After this many lost owners a task runs alone on its worker, which separates a task that kills
# workers from the tasks beside it. Only losses while it runs alone can fail its run.
ISOLATION_LOSS_COUNT = 5
MAX_ISOLATED_LOSS_COUNT = 4
