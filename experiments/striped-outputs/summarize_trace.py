"""Print the durations in a TRACE_FILE of `shim/sitecustomize.py`, by call and size in MB."""

import collections
import json
import sys

durations_s = collections.defaultdict(list)
with open(sys.argv[1]) as file:
    for name, size, duration_s in map(json.loads, file):
        durations_s[round(size / 1e6), name].append(duration_s)
for (size_mb, name), values in sorted(durations_s.items()):
    values.sort()
    median_s, p90_s = values[len(values) // 2], values[len(values) * 9 // 10]
    print(f"{size_mb=} {name} count={len(values)} {median_s=:.3f} {p90_s=:.3f}")
