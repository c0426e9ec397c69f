"""The limits of requests that read a run's tasks, failures and logs, and of output imports."""

from caravel.protocol.limits import KIB, MIB

# A reply that lists tasks, failures or outputs ends once it has reached one of these.
MAX_PAGE_TASK_COUNT = 5000
MAX_PAGE_FAILURE_COUNT = 64
MAX_PAGE_SIZE = 8 * MIB

# Beyond this total, a run's further failures keep only the start of their message and arguments.
MAX_TOTAL_FAILURE_SIZE = 4 * MIB
MIN_FAILURE_TEXT_LENGTH = 200
# The search for the literals that identify a failed task follows this many inputs of each task.
MAX_TRACED_INPUT_COUNT = 4
MAX_TRACED_TASK_COUNT = 256
MAX_TRACED_ARGUMENTS_SIZE = 8 * KIB
MAX_REPORTED_CALL_COUNT = 8
MAX_DESCRIBED_FAILURE_COUNT = 10  # In one error message.

MAX_RERUN_REASON_COUNT = 200  # Every report of a run with `reuse` has them.

MAX_RUNNING_LOGS_SIZE = 16 * MIB
RUNNING_LOGS_TIMEOUT_S = 1.0  # A worker that answers later is left out of that reply.

# A shard leader buffers this much, or one larger output, while it copies from other shards.
MAX_OUTPUT_COPY_SIZE = 64 * MIB
MAX_CONCURRENT_OUTPUT_COPIES = 4
MIN_OUTPUT_COPY_SIZE_PER_S = 4 * MIB
OUTPUT_COPY_TIMEOUT_S = 30.0

MAX_STREAMED_OUTPUT_SIZE = 32 * MIB  # `iter_completed` downloads this much ahead of its caller.
