"""Write the arrivals of the Caldera mix as flat arrays, for the compiled models.

PYTHONPATH=. python experiments/burst-scheduling/export_mix.py SEED DURATION_S OUTPUT.npz
"""

import sys

import numpy as np

from benchmarks.workloads.arrivals import generate_arrivals


def main():
    seed, duration_s, output_path = sys.argv[1:]
    arrivals = generate_arrivals(int(seed), 15_000, float(duration_s), 0.001)
    run_offsets, paths_s, durations_s, input_counts, inputs = [0], [], [], [], []
    for arrival in arrivals:
        workflow = arrival.build_workflow()
        paths_s.append(workflow.compute_critical_path_s())
        durations_s.append(np.float32(workflow.durations_s))
        input_counts.append(np.int32(list(map(len, workflow.shape))))
        inputs.append(np.int32([i for row in workflow.shape for i in row]) + run_offsets[-1])
        run_offsets.append(run_offsets[-1] + len(workflow.shape))
    np.savez(
        output_path,
        arrival_times=[arrival.time_s for arrival in arrivals],
        users=[int(arrival.user.partition("-")[2]) for arrival in arrivals],
        run_offsets=run_offsets,
        paths_s=paths_s,
        durations_s=np.concatenate(durations_s),
        input_counts=np.concatenate(input_counts),
        inputs=np.concatenate(inputs),
    )


if __name__ == "__main__":
    main()
