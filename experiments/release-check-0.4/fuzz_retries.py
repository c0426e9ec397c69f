"""Usage: fuzz_retries.py DURATION_S SEED

Runs the derived load without faults and with shorter tasks, to reach more shapes of graphs.
Needs experiments/release-check-0.3 in PYTHONPATH.
"""

import dataclasses
import sys
import tempfile

import derived_load

from tests.faults.harness.cluster import FaultCluster

THREAD_COUNT = 12
generate_steps = derived_load.generate_steps


def generate_short_steps(generator, scale):
    return [
        dataclasses.replace(
            step,
            size=min(step.size, 6000),
            duration_s=step.duration_s / 20,
            kind=generator.choice(list(derived_load.FUNCTIONS)),
        )
        for step in generate_steps(generator, scale)
    ]


if __name__ == "__main__":
    derived_load.generate_steps = generate_short_steps
    with tempfile.TemporaryDirectory() as directory, FaultCluster(directory, 3, 4, 2) as cluster:
        user_files = [cluster.data_directory / f"{user}.toml" for user in ("ada", "ben")]
        for path in user_files:
            cluster.run_command("user", "issue", path.stem, "--output", path)
        load = derived_load.DerivedLoad(directory, user_files, 1)
        load.run_threads(float(sys.argv[1]), THREAD_COUNT, sys.argv[2])
    sys.exit(bool(load.counts["violation"]))
