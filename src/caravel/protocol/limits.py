"""All size, count and rate limits."""

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30

# --- Graphs and submissions ---

MAX_TASK_COUNT = 2_000_000
MAX_OUTPUT_COUNT = 250_000  # One reply lists all outputs of a run.
MAX_EDGE_COUNT = 8_000_000  # An edge set counts with its inputs and its readers.
MAX_EXPANDED_EDGE_COUNT = 25_000_000  # An edge set counts with the product of those.
MAX_PLAN_SIZE = 192 * MIB
# Of all graphs that a run's tasks return, with a plan of up to `SEGMENT_TASK_COUNT` tasks.
MAX_RETURNED_TASK_COUNT = 250_000
MAX_RETURNED_EDGE_COUNT = 2_000_000
MAX_RETURNED_PLAN_SIZE = 30 * MIB
# The store handles a run with more tasks in slices, and one log entry makes half as many ready.
SEGMENT_TASK_COUNT = 8192
MAX_NAME_LENGTH = 256
MAX_PRIORITY = 100
MAX_RETRY_COUNT = 100
MAX_TASK_CPU_COUNT = 65_536
MAX_TASK_MEMORY_SIZE = 1 << 60
# Code and literals up to this size are inlined in the plan.
MAX_INLINE_BLOB_SIZE = 32 * KIB
# A literal is inlined in its task's arguments up to the first size, shares a blob of
# `LITERAL_PACK_SIZE` with other literals up to the second, and has its own blob above that.
MAX_INLINE_LITERAL_SIZE = 1 * KIB
MAX_PACKED_LITERAL_SIZE = 64 * KIB
LITERAL_PACK_SIZE = 256 * KIB
# Beyond these totals for one plan, arguments and small blobs become stored blobs.
MAX_TOTAL_INLINE_ARGUMENT_SIZE = 4 * MIB
MAX_TOTAL_INLINE_BLOB_SIZE = 256 * KIB

# --- Client ---

MAX_RETAINED_DASK_RUN_SIZE = 64 * MIB  # Of one client's completed, unnamed Dask runs.
MAX_CONCURRENT_OUTPUT_READS = 16
# Entries in each of the client's caches of local modules and class definitions.
MAX_CODE_CACHE_ENTRY_COUNT = 4096
MAX_TRACKED_GENERATOR_COUNT = 1024  # The random generators of one task that are checked for draws.
MAX_SENT_GENERATOR_COUNT = 16_384  # Those of earlier runs that a client process remembers.

# --- Cluster and transport ---

MAX_SHARD_COUNT = 256
MAX_REPLICA_COUNT = 5
MAX_FRAME_SIZE = 64 * MIB
# A submission with the small outputs of a whole earlier run, or a retry's copy of its record.
MAX_SUBMISSION_SIZE = 256 * MIB
MAX_USER_NAME_SIZE = 64  # Part of the handshake layout.
MAX_WRITE_BUFFER_SIZE = 4 * MAX_FRAME_SIZE
# Between a leader and its workers and clients, a message waits while more than this is unsent.
SEND_WINDOW_SIZE = 8 * MIB
MAX_PENDING_HANDSHAKES = 4096
HANDSHAKE_TIMEOUT_S = 10.0
MAX_METRICS_CONNECTION_COUNT = 64
# TLS buffers keep their peak size, up to 1 MiB per connection, so idle connections expire.
BULK_CONNECTION_LIFETIME_S = 60.0
# A node keeps its current log file and one older file, each up to this size.
MAX_LOG_FILE_SIZE = 16 * MIB

# --- Raft ---

# A snapshot is taken after this many log bytes, or the last snapshot's size if larger.
RAFT_SNAPSHOT_INTERVAL_BYTES = 16 * MIB
RAFT_RETAINED_LOG_BYTES = 16 * MIB
RAFT_SNAPSHOT_CHUNK_SIZE = 1 * MIB
MAX_RAFT_PAYLOAD_SIZE = 48 * MIB
MAX_RAFT_APPEND_BYTES = 1 * MIB
MAX_RAFT_IN_FLIGHT_BYTES = 8 * MIB
# Compaction waits for outgoing snapshots, whose recipients need the log next, up to this size.
MAX_RAFT_LOG_BYTES = 512 * MIB

# --- Admission and requests ---

# Per shard. One user can take at most half of each of the first four.
MAX_ACTIVE_RUN_COUNT = 20_000
MAX_ACTIVE_TASK_COUNT = 1_000_000
MAX_ACTIVE_LARGE_RUN_TASK_COUNT = 2 * MAX_TASK_COUNT
MAX_ACTIVE_PLAN_SIZE = 1 * GIB
# A larger run counts only toward `MAX_ACTIVE_LARGE_RUN_TASK_COUNT`, so it keeps no other run out.
MAX_ORDINARY_RUN_TASK_COUNT = 250_000
MIN_FREE_DISK_SIZE = 1 * GIB  # Or a tenth of the file system, if that is less.
MIN_FREE_COMMIT_DISK_SIZE = 128 * MIB  # Or a 32nd of the file system, if that is less.
MIN_FREE_LOG_DISK_SIZE = 2 * MIB  # The history and snapshots leave this to deletions and restarts.
MAX_UNWRITTEN_HISTORY_SIZE = 256 * MIB
MAX_QUEUED_COMMAND_COUNT = 500_000
MAX_PENDING_REQUEST_COUNT = 50_000  # Watches per connection, and other requests per shard.
MAX_LISTED_RUN_COUNT = 10_000  # Per request.
MAX_REPORTED_FUNCTION_COUNT = 100  # Per run. The tasks with further names share one entry.

# --- Commits, errors and logs ---

# Outputs up to these sizes are inlined in their commit.
MAX_INLINE_OUTPUT_SIZE = 512
MAX_INLINE_DURABLE_OUTPUT_SIZE = 4 * KIB
# Both are lower in a run where the inputs of one task, or the durable outputs, could exceed this.
MAX_TOTAL_INLINE_OUTPUT_SIZE = 24 * MIB
# A command result adds no further spec once its specs have this many inputs, or this many bytes
# of arguments, literal IDs and inline inputs.
MAX_RESULT_INPUT_COUNT = 8192
MAX_RESULT_SIZE = 8 * MIB
MAX_HANDED_OVER_OUTPUT_COUNT = 100_000  # In one reply to a draining worker.
MAX_ERROR_SIZE = 32 * KIB
# Of a task's standard output and standard error, the first and last half of this size are kept.
MAX_TASK_LOG_SIZE = 16 * KIB
MAX_RUN_LOG_SIZE = 4 * MIB
# A run's successful attempts and its failed ones each have `MAX_RUN_LOG_SIZE`. Further failed
# attempts keep the end of their log, up to the total. The failure that ends the run always does.
MIN_FAILURE_LOG_LENGTH = 1024
MAX_TOTAL_RUN_LOG_SIZE = 16 * MIB

# --- Recovery ---

# The delay doubles with each retry, up to this maximum or the task's own `retry_delay`.
DEFAULT_RETRY_DELAY_MS = 100
MAX_RETRY_DELAY_MS = 30_000
MAX_TASK_RETRY_DELAY_S = 86_400
MAX_EXCLUDED_WORKER_COUNT = 32  # In one spec. The store refuses the claims of further ones.
# After this many lost owners, a worker tells the store when it starts the task.
START_CLAIM_LOSS_COUNT = 2
# A run that every connected worker has declined waits this long for one that just disconnected.
DECLINED_RUN_TIMEOUT_S = 10
# A task fails its run when it has killed this many executors.
MAX_EXECUTOR_CRASH_COUNT = 4
# After this many losses, less those while it was known to be queued, a task runs alone on its
# worker. That separates a task that kills workers from others. Only then can losses fail its run.
ISOLATION_LOSS_COUNT = 5
MAX_ISOLATED_LOSS_COUNT = 4
# A silent holder may only be slow, so a run fails after this many restores of its output
# have ended in a digest mismatch. Its readers try the holder again in between.
MAX_MISMATCHED_RESTORE_COUNT = 4
# Several readers reach that count at once, so this time must also pass after the first mismatch.
RESTORE_MISMATCH_TIMEOUT_S = 12

# --- Durable blobs ---

# Durable blobs move in chunks of this size, with this many chunks of one transfer in flight.
BLOB_CHUNK_SIZE = 1 * MIB
BLOB_WINDOW_CHUNK_COUNT = 8
MAX_BLOB_BATCH_COUNT = 512  # Blob IDs in one request, GC entry or reference query.
MAX_BLOB_READS_PER_CONNECTION = 32
MAX_PENDING_BLOB_UPLOADS = 8192  # Per connection. One that waits for a grant holds no data.
MAX_UNWRITTEN_BLOB_SIZE = 16 * MIB  # Per replica; past it the replica grants no further bytes.
MAX_CONCURRENT_BUCKET_UPLOADS = 16  # Requests per worker or replica.
MAX_CONCURRENT_BUCKET_READS = 128  # Requests per replica.
MAX_DIRECT_BUCKET_UPLOAD_SIZE = 4 * GIB  # Its signed URLs expire.
MAX_PENDING_BLOB_REQUEST_SIZE = 256 * MIB  # Per replica; past it the replica stops reading.
MAX_BLOB_CACHE_SIZE = 64 * MIB
MAX_TABLE_BLOB_SIZE = 256 * KIB  # A replica keeps a larger blob in a file of its own.
MAX_BLOB_QUEUE_LENGTH = 200_000  # Repair and GC queues; an overflow starts a full scan.
MAX_BLOB_TOMBSTONE_COUNT = 32_768
# Uploads leave this much free for the WAL and the history, so that runs can still be deleted.
MIN_FREE_BLOB_DISK_SIZE = 256 * MIB
MAX_CACHED_OBJECT_KEY_COUNT = 16_384
MAX_MULTIPART_UPLOAD_COUNT = 32  # Per replica; each buffers up to five parts.

# --- Cluster directory ---

# SQLite opens paths of at most 512 bytes, which includes the names below a cluster's directory.
MAX_DIRECTORY_PATH_SIZE = 400

# --- Scheduling ---

LOAD_SAMPLE_SIZE = 12  # Random workers per sample, and one more for each offered task.
MAX_REPORTED_BACKLOG_COUNT = 4  # A load counts the queued tasks of further runs with the last.
MAX_SUMMARIZED_INPUT_COUNT = 9
MAX_OFFERED_PROFILE_COUNT = 16_384  # Further profiles of an offer omit the inputs.
MAX_FUNCTION_ESTIMATE_COUNT = 16_384
MAX_CLAIM_HANDLE_COUNT = 1024
MAX_PENDING_CLAIM_TASK_COUNT = 2048  # Per run.
MAX_HEARTBEAT_RUN_COUNT = 64  # A worker with more runs on a shard lists them in turn.
# Per heartbeat interval, a worker polls this many shards in turn, besides those that need a
# heartbeat now. Polling every shard would make the cost per task grow with the shard count.
POLLED_SHARD_COUNT = 2

# --- Execution ---

# Short tasks go to an executor in batches. The size is that of their arguments and inputs.
MAX_TASK_BATCH_COUNT = 128
MAX_TASK_BATCH_SIZE = 64 * KIB
MAX_SHORT_TEMPLATE_COUNT = 4096
# From this size on, an executor keeps the heap pages of a task's values for its next task.
LARGE_OUTPUT_SIZE = 512 * KIB
# An executor copies an input up to this size, and maps a larger one.
MAX_COPIED_INPUT_SIZE = 256 * KIB
MIN_TASK_LOAD_TIMEOUT_S = 60.0  # For the imports and arguments of a task that has a timeout.
# Loaded functions per executor. Each may hold the modules of its environment.
SLOT_MEMORY_PER_CACHED_FUNCTION = 1 * MIB
MIN_CACHED_FUNCTION_COUNT = 12
MAX_CACHED_FUNCTION_COUNT = 256
# Runs share a worker's cache of functions and environments. A larger blob is stored per run.
MAX_CODE_CACHE_SIZE = 64 * MIB
MAX_CACHED_CODE_BLOB_SIZE = 4 * MIB
MAX_SENT_CODE_BLOB_COUNT = 2048  # The IDs that a leader records per worker, to send a blob once.
MAX_CONCURRENT_BLOB_READS = 4
# An executor is replaced when its memory has grown by its slot's share of the worker's memory
# limit, but no sooner than at this size.
MIN_EXECUTOR_GROWTH_LIMIT = 256 * MIB
MAX_EXECUTOR_GROWTH_LIMIT = 512 * MIB
# A worker with more executors than slots ends the idle ones, oldest first, beyond these limits.
# They include the executors that were started early, and each one's share of its client's spawner.
MAX_IDLE_EXECUTOR_COUNT = 64
IDLE_EXECUTOR_MEMORY_FRACTION = 1 / 8  # Of the worker's memory limit.
MIN_EXECUTOR_SIZE = 4 * MIB  # The pages that a fork copies, and its page tables.
EXECUTOR_IDLE_TIMEOUT_S = 60.0
# A spawner exits when it has had no child for this long. That of a template is slower to replace.
SPAWNER_IDLE_TIMEOUT_PER_WORKER_S = 1.0
TEMPLATE_SPAWNER_IDLE_TIMEOUT_S = 120.0
CLIENT_SPAWNER_SIZE = 6 * MIB
MACHINE_MEMORY_PER_CLIENT_SPAWNER = 256 * MIB
# A client gets a spawner after this many starts: on a machine with many workers, and with one.
MIN_CLIENT_SPAWNER_START_COUNT = 3
MAX_CLIENT_SPAWNER_START_COUNT = 12
MAX_SPAWNER_FUNCTION_COUNT = 64
MAX_PRELOADED_FUNCTION_SIZE = 64 * KIB  # A larger one is loaded only for a task that has a slot.
MAX_CACHED_ENVIRONMENT_COUNT = 256  # Those whose module names and variables a worker keeps.

# --- Executor templates ---

MAX_TEMPLATE_COUNT = 128  # Per fork server.
TEMPLATE_MEMORY_FRACTION = 1 / 8  # Of the machine's memory, or of its cgroup's.
# Templates that no new executor has needed for this long have lower limits.
TEMPLATE_ACTIVE_DURATION_S = 120.0
MAX_IDLE_TEMPLATE_COUNT = 24
MAX_IDLE_TEMPLATE_SIZE = 384 * MIB  # In all.
TEMPLATE_IDLE_TIMEOUT_S = 86_400.0
PRIVATE_TEMPLATE_IDLE_TIMEOUT_S = 300.0
# Executors import the modules beyond these limits themselves.
MAX_TEMPLATE_MODULE_COUNT = 1024
MAX_TEMPLATE_VARIABLES_SIZE = 64 * KIB
TEMPLATE_IMPORT_TIMEOUT_S = 120.0
TEMPLATE_IMPORT_RETRY_DELAY_S = 600.0

# --- Worker memory ---

# A worker keeps an object up to this size on its heap, and a larger one in its arena.
MAX_HEAP_OBJECT_SIZE = 64 * KIB
# Spill files leave this much of their file system free, or 5% of it if that is less.
SPILL_DISK_RESERVE_SIZE = 4 * GIB

MAX_GROUP_WIDTH = 8  # The slots that the tasks of one group and one depth need together.
# An output with more readers is a broadcast, and a task with more inputs is a wide join.
MAX_NARROW_DEGREE = 16
