"""Print the MB per task read from other workers, by kind of edge, beside the partition's.

Run it from the repository root, with `PYTHONPATH=.` and the records of `benchmarks.scale_out`.
"""

import sys
from collections import Counter
from pathlib import Path

from benchmarks.harness.measurement import Measurement
from caravel.graph.partition.merging import partition_graph

for path in map(Path, sys.argv[1:]):
    measurement = Measurement.load(path)
    actual_sizes, planned_sizes, worker_counts = Counter(), Counter(), Counter()
    for table in filter(None, (outcome.tasks for outcome in measurement.outcomes)):
        readers = [[] for _ in table.inputs]
        for index, inputs in enumerate(table.inputs):
            for input_index in inputs:
                readers[input_index].append(index)
        groups = partition_graph(table.inputs, readers, [1] * len(readers))
        for index, size in enumerate(table.sizes):
            if len(readers[index]) > 16:
                kind = "broadcast"
            elif any(len(table.inputs[reader]) > 16 for reader in readers[index]):
                kind = "wide join"
            elif any(groups[reader] != groups[index] for reader in readers[index]):
                kind = "between groups"
            elif all(len(table.inputs[reader]) == 1 for reader in readers[index]):
                kind = "chain in a group"
            else:
                kind = "merge in a group"
            for sizes, locations in (actual_sizes, table.worker_indices), (planned_sizes, groups):
                sizes[kind] += size * len({locations[item] for item in [index, *readers[index]]})
                sizes[kind] -= size
        group_workers = Counter(
            group for group, _ in set(zip(groups, table.worker_indices, strict=True))
        )
        task_counts = Counter(groups)
        worker_counts.update(
            min(count, 5) for key, count in group_workers.items() if task_counts[key] >= 8
        )
    scale = 1e-6 / measurement.task_count
    print(path.name, "groups of 8 or more tasks, by worker count:", sorted(worker_counts.items()))
    for kind in sorted(actual_sizes):
        print(f"  {kind:17} {scale * actual_sizes[kind]:.2f} {scale * planned_sizes[kind]:.2f}")
    print(f"  {'total':17} {scale * actual_sizes.total():.2f} {scale * planned_sizes.total():.2f}")
