"""The limits on shipped code and its state."""

from caravel.protocol.limits import MIB

# The data files of a local package travel up to these limits.
MAX_PACKAGE_DATA_SIZE = 16 * MIB
MAX_PACKAGE_DATA_FILE_COUNT = 2000
# The definitions with which a process without the script reads results of the script's classes.
MAX_RESULT_CLASSES_SIZE = 4 * MIB
# In compared references. A value above the first cost is compared at each `bind` until the total
# reaches the second, which takes about 0.2 s, and from then on at doubling intervals.
MAX_COMPARISON_COST_PER_BIND = 1024
MAX_TOTAL_COMPARISON_COST = 8_000_000
