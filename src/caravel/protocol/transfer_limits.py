"""The limits of transfers between workers."""

from caravel.protocol.limits import KIB, MIB

MAX_BULK_BODY_SIZE = 1 * MIB
# A worker keeps one idle connection per this much of its memory limit, and per 4 open files.
# Its two ends take 16 kB, and opening it again over 1 ms of CPU time. See journal/density.md.
MEMORY_PER_IDLE_CONNECTION = 256 * KIB
MIN_IDLE_CONNECTION_COUNT = 64
MAX_IDLE_CONNECTION_COUNT = 4096
# A worker refuses a replayed handshake of this many most recent peers.
MAX_REMEMBERED_INITIATOR_COUNT = 65_536

# A worker sends an object to as many readers as fill a window, and they relay it to the others.
MIN_DIRECT_READER_COUNT = 2
MAX_DIRECT_READER_COUNT = 32
MAX_FAILED_RELAY_COUNT = 4  # The holder itself serves a reader after that.
# A smaller object arrives before a second source would have opened its connection.
MIN_SPLIT_OBJECT_SIZE = 4 * MIB
MAX_WATCHER_COUNT = 32  # Of one arriving object.
# The square of this many workers of one fan-out relay small objects to each other, unasked by
# the holder.
MIN_FAN_OUT_RELAY_COUNT = 8
MIN_WIDE_DELEGATION_COUNT = MIN_FAN_OUT_RELAY_COUNT**2  # The recipients of one `Delegate`.
MAX_FAN_OUT_OBJECT_SIZE = 512 * KIB
# Up to this size per recipient, the leader sends them with the tasks instead.
MAX_INPUT_COPY_SIZE = 16 * KIB

# A window is what one source may have in flight to one reader.
MIN_WINDOW_SIZE = 512 * KIB
MAX_WINDOW_SIZE = 32 * MIB
MAX_WINDOW_COUNT = 64
MAX_FLOW_COUNT_PER_WINDOW = 32
MAX_SELECTED_FLOW_COUNT = 256
MAX_QUEUED_PREFETCH_COUNT = 8192
MAX_STORED_OUTPUT_READ_COUNT = 16

# A request for parts fits in one header. It asks for no further part beyond the size.
MAX_BUNDLE_PART_COUNT = 1024
MAX_BUNDLE_SIZE = 16 * MIB
