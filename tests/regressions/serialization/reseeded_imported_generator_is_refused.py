# case: imported
# case: named-random
# case: helper
# marks: slow
"""A sweep that seeds its generator again before each run fails with `SharedGeneratorError`.

`imported`: the generator's name comes from `from settings import RNG`. For an imported name, CPython
compiles `RNG.seed(0)` to LOAD_ATTR. `named-random`: the generator is `model.random`. `helper`: a
function of the script seeds it, and has returned before `submit`. With --control the script seeds
the same generator through another name.
"""

import os
import subprocess
import sys

from _support import IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster

SETTINGS_SOURCE = """
import types
import numpy as np

RNG = np.random.RandomState()
model = types.SimpleNamespace(random=RNG)
"""
PROGRAM = """
import sys
import caravel
from settings import RNG, model

@caravel.task(retries=0)
def count_flooded(generator, threshold):
    return int((generator.rand(1000) < threshold).sum())

def reset_generator():
    {helper}

generator = RNG
for threshold in (0.2, 0.5):
    {call}
    if sys.argv[1] == "direct":
        print(count_flooded(RNG, threshold), end=" ")
        continue
    with caravel.connect() as client:
        try:
            print(client.submit(count_flooded.bind(RNG, threshold)).result(timeout=120), end=" ")
        except caravel.RunFailedError as error:
            print("SharedGeneratorError" if "SharedGeneratorError" in str(error) else error, end=" ")
"""


def main():
    calls = {"named-random": "model.random.seed(0)", "helper": "reset_generator()"}
    call = next((text for name, text in calls.items() if name in sys.argv), "RNG.seed(0)")
    call = "generator.seed(0)" if IS_CONTROL else call
    helper = "generator.seed(0)" if call == "reset_generator()" else "pass"
    with start_multi_user_cluster(workers=1) as (cluster, directory):
        (directory / "settings.py").write_text(SETTINGS_SOURCE)
        (directory / "sweep.py").write_text(PROGRAM.format(call=call, helper=helper))
        environment = {**os.environ, "CARAVEL_CLUSTER": str(cluster.cluster_file)}
        expected, got = (
            subprocess.check_output(
                [sys.executable, "sweep.py", mode], env=environment, cwd=directory, text=True
            ).strip()
            for mode in ("direct", "cluster")
        )
    exit_with_verdict(expected, got, expected == got)


if __name__ == "__main__":
    main()
