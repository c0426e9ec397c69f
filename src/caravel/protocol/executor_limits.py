"""The limits of executors and their templates."""

from caravel.protocol.limits import KIB, MIB

# A worker with more executors than slots ends the idle ones, oldest first, beyond these limits.
MAX_IDLE_EXECUTORS_PER_SLOT = 4
IDLE_EXECUTOR_MEMORY_FRACTION = 1 / 8  # Of the worker's memory limit.
MIN_EXECUTOR_SIZE = 4 * MIB  # The pages that a fork copies, and its page tables.
EXECUTOR_IDLE_TIMEOUT_S = 60.0
MAX_SPARE_EXECUTOR_COUNT = 4  # Per worker, and one per template.
MAX_CACHED_ENVIRONMENT_COUNT = 256  # Those whose module names and variables a worker keeps.

# --- Executor templates ---

MAX_TEMPLATE_COUNT = 128  # Per fork server.
TEMPLATE_MEMORY_FRACTION = 1 / 8  # Of the machine's memory.
TEMPLATE_IDLE_TIMEOUT_S = 86_400.0
PRIVATE_TEMPLATE_IDLE_TIMEOUT_S = 300.0
# Executors import the modules beyond these limits themselves.
MAX_TEMPLATE_MODULE_COUNT = 1024
MAX_TEMPLATE_VARIABLES_SIZE = 64 * KIB
TEMPLATE_IMPORT_TIMEOUT_S = 120.0
TEMPLATE_IMPORT_RETRY_DELAY_S = 600.0

# A run's successful attempts and its failed ones each have `MAX_RUN_LOG_SIZE`. Further failed
# attempts keep the end of their log, up to the total. The failure that ends the run always does.
MIN_FAILURE_LOG_LENGTH = 1024
MAX_TOTAL_RUN_LOG_SIZE = 16 * MIB
