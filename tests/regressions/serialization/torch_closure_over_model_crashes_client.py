# requires: CARAVEL_TORCH_TESTS
# marks: slow
"""The client gets SIGSEGV in a full collection after it has dropped a task that holds a model.

The collection at the interpreter's exit, or an automatic one, does the same less often than
`gc.collect()`. The control defines the task at the top level, so it stays alive.
"""

import subprocess
import sys

from _support import IS_CONTROL, exit_with_verdict, start_value_client

TIMEOUT_S = 120
PROGRAM = """
import gc, sys
import torch
import caravel

client = caravel.connect("../cluster/cluster.toml")
tiles = [torch.rand(4) for _ in range(3)]

@caravel.task
def predict_with_global(tile):
    return MODEL(tile)

def evaluate_model(model):
    @caravel.task
    def predict(tile):
        return model(tile)

    function = predict_with_global if sys.argv[1] == "True" else predict
    return client.submit(function.map(tiles)).result()

for layer_count in (5, 8, 12, 20, 1, 2, 3, 16):
    MODEL = torch.nn.Sequential(*[torch.nn.Linear(4, 4) for _ in range(layer_count)])
    for _ in range(5):
        evaluate_model(MODEL)
        gc.collect()
"""

with start_value_client():
    with open("program.py", "w") as file:
        file.write(PROGRAM)
    process = subprocess.run([sys.executable, "program.py", str(IS_CONTROL)], timeout=4 * TIMEOUT_S)
exit_with_verdict({"exit_code": 0}, {"exit_code": process.returncode})
