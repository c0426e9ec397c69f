# marks: slow
"""Replicates drew equal numbers without an error if any reachable helper called a method named `set_state`.

The helper only records progress, and seeds nothing. With --control its method is named `set_stage`.
"""

import os
import subprocess
import sys

from _support import IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster

PROGRAM = """
import numpy as np
import caravel

class Progress:
    def {name}(self, state):
        self.state = state

def record_progress(index):
    Progress().{name}(f"replicate {{index}}")

draw_number = caravel.task(lambda generator: generator.random(), retries=0)
generator, numbers = np.random.RandomState(0), set()
with caravel.connect() as client:
    try:
        for index in range(3):
            record_progress(index)
            numbers.add(client.submit(draw_number.bind(generator)).result(timeout=120))
        print(len(numbers), "distinct")
    except caravel.RunFailedError as error:
        print("SharedGeneratorError" if "SharedGeneratorError" in str(error) else error)
"""

if __name__ == "__main__":
    with start_multi_user_cluster(workers=1) as (cluster, directory):
        source = PROGRAM.format(name="set_stage" if IS_CONTROL else "set_state")
        (directory / "replicates.py").write_text(source)
        environment = {**os.environ, "CARAVEL_CLUSTER": str(cluster.cluster_file)}
        command = [sys.executable, "replicates.py"]
        got = subprocess.check_output(command, env=environment, cwd=directory, text=True).strip()
    expected = "3 distinct", "SharedGeneratorError"
    exit_with_verdict(" or ".join(expected), got, got in expected)
