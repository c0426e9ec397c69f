"""The limits on shipped code and its state."""

from caravel.protocol.limits import MIB

# The data files of a local package are sent up to these limits.
MAX_PACKAGE_DATA_SIZE = 16 * MIB
MAX_PACKAGE_DATA_FILE_COUNT = 2000
# The definitions with which a process without the script reads results of the script's classes.
MAX_RESULT_CLASSES_SIZE = 4 * MIB
# Submission logs a warning if binds have compared one value for longer than this in total.
COMPARISON_WARNING_TIME_S = 5.0
# The instances in the globals of a task and its ancestors that keep their identity in an output.
MAX_CONSTANT_COUNT = 1024
