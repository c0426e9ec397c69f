"""Print the bytes per task that each pair of thresholds copies, on the mix with real payloads.

Usage: PYTHONPATH=src:. python experiments/planned-recovery/thresholds.py
"""

from benchmarks.workloads.arrivals import generate_arrivals
from benchmarks.workloads.shapes import list_sinks

LINK_RATE = 3e8


def measure_copied_size(workflow, min_lineage_s, factor):
    lineages_s, copied_size, sinks = [], 0, set(list_sinks(workflow.shape))
    for index, inputs in enumerate(workflow.shape):
        size = workflow.sizes[index]
        lineage_s = workflow.durations_s[index] + max((lineages_s[i] for i in inputs), default=0)
        if index not in sinks and lineage_s >= max(min_lineage_s, factor * size / LINK_RATE):
            lineage_s, copied_size = 0, copied_size + size
        lineages_s.append(lineage_s)
    return copied_size


arrivals = generate_arrivals(1, 3750, 60, 1.0, mix_name="caldera", max_run_size=1500)
workflows = [arrival.build_workflow() for arrival in arrivals]
task_count = sum(len(workflow.shape) for workflow in workflows)
print(f"{task_count=}; kB per task, by factor")
for min_lineage_s in 1, 2, 2.5, 3, 4:
    sizes = {
        factor: sum(measure_copied_size(item, min_lineage_s, factor) for item in workflows)
        for factor in (0, 20, 50, 100, 200)
    }
    print(f"{min_lineage_s=}", {key: round(x / task_count / 1e3) for key, x in sizes.items()})
