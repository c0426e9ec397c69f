"""Print each function's share of the samples in the given raw py-spy files."""

import sys
from collections import Counter
from pathlib import Path

own_counts, total_counts = Counter(), Counter()
for path in sys.argv[2:]:
    for line in Path(path).read_text().splitlines():
        stack, _, count = line.rpartition(" ")
        frames = stack.split(";")
        own_counts[frames[-1]] += int(count)
        total_counts.update(dict.fromkeys(frames, int(count)))
sample_count, row_count = own_counts.total(), int(sys.argv[1])
print("samples", sample_count)
for counts in total_counts, own_counts:
    rows = [item for item in counts.most_common() if item[1] < 0.9 * sample_count][:row_count]
    print(*[f"{100 * count / sample_count:.1f} {frame}" for frame, count in rows], "", sep="\n")
