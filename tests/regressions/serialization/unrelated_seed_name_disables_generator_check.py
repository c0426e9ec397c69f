# case: variable
# case: global_seed
# case: standard
# case: submit_graph
# case: delayed
# marks: slow
"""Runs that share one generator draw equal numbers, without an error (N92).

variable, standard: the script names its seed `seed`. global_seed: it calls `random.seed`, which does not
touch the generator. submit_graph: it submits through `submit_graph`. None seeds the generator
again. With --control, the seed is named SEED and the script calls `submit`.
"""

import subprocess
import sys

from _support import IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster

PROGRAM = """
import random, sys
import dask, numpy as np
import caravel

def draw_number(generator):
    return float(generator.random())

{setup}
with caravel.connect(sys.argv[1]) as client:
    runs = []
    for _ in range(4):
        runs.append({submission})
    try:
        print(len({{run.result(timeout=60) for run in runs}}), "distinct of 4")
    except caravel.RunFailedError as error:
        print(type(error.__cause__).__name__)
"""
SETUP = "SEED = 42\ngenerator = np.random.RandomState(SEED)"
SUBMISSION = "client.submit(caravel.task(draw_number, retries=0).bind(generator))"
CASES = {
    "variable": (SETUP.replace("SEED", "seed"), SUBMISSION),
    "global_seed": (f"random.seed(0)\n{SETUP}", SUBMISSION),
    "standard": ("seed = 42\ngenerator = random.Random(seed)", SUBMISSION),
    "delayed": (SETUP, "client.submit(dask.delayed(draw_number)(generator))"),
    "submit_graph": (SETUP, "client.submit_graph({'x': (draw_number, generator)}, 'x')"),
}

if __name__ == "__main__":
    outcomes = {}
    with start_multi_user_cluster() as (cluster, directory):
        for name in [item for item in sys.argv[1:] if item in CASES] or CASES:
            setup, submission = (SETUP, SUBMISSION) if IS_CONTROL else CASES[name]
            path = directory / "replicates.py"
            path.write_text(PROGRAM.format(setup=setup, submission=submission))
            command = [sys.executable, path, cluster.cluster_file]
            outcomes[name] = subprocess.check_output(command, text=True, timeout=120).strip()
    is_correct = set(outcomes.values()) <= {"4 distinct of 4", "SharedGeneratorError"}
    exit_with_verdict("4 distinct numbers, or SharedGeneratorError", outcomes, is_correct)
