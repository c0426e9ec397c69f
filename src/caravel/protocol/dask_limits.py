"""Limits of the Dask scheduler."""

from caravel.protocol.limits import KIB, MIB

# What the client reads from its own objects and uploads with one run.
MAX_CLIENT_READ_SIZE = 1024 * MIB
# From both sizes on, the client concatenates a result. Each chunk is then a durable output.
MIN_STREAMED_ARRAY_SIZE = 16 * MIB
MIN_STREAMED_CHUNK_SIZE = 512 * KIB
# A shuffle with more pieces has further stages.
MAX_SHUFFLE_PIECE_COUNT = 750_000
MAX_SHUFFLE_STAGE_COUNT = 5
# A piece takes as much CPU time as a stage of a rechunk takes for this many items of an array.
MIN_SAVED_ITEMS_PER_PIECE = 2500
# Fused branches run in sequence. A layer with fewer chunks may need their parallelism.
MIN_FUSED_LAYER_CHUNK_COUNT = 64
MAX_FUSED_BRANCH_COUNT = 4
MAX_FUSED_BRANCH_TASK_COUNT = 16
MAX_FORWARDED_WARNING_COUNT = 100  # Distinct warnings of one run.
MAX_WARNING_MESSAGE_LENGTH = 2000
RELEASE_TIMEOUT_S = 2.0  # `Client.close` waits this long for the deletion of persisted runs.
UPDATE_TASK_NAME = "dask-write-update"  # A write whose task had read what the graph writes.
