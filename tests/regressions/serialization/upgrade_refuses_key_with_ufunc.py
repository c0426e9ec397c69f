# requires: CARAVEL_040_PYTHON
# marks: slow
# case: --rolling
# case: --argument
# case: --numpy-index
"""After the upgrade, an unchanged program's idempotency key is refused as another graph (DUR8).

--rolling: the graph is xarray's `rolling().mean()`, which passes `numpy.isnan`.
--argument: a task takes `numpy.sqrt` as an argument.
--numpy-index: two tasks take `node[numpy.int64(0)]`.
--control: 0.4.0 restarts instead.
"""

import sys

from _support import report_outcome
from _upgrade import run_across_upgrade

PROGRAM = """
import sys
import caravel, dask.array, numpy as np, xarray as xr

graph = xr.DataArray(dask.array.ones(8, chunks=4), dims="x").rolling(x=2).mean()
if "--argument" in sys.argv:
    graph = caravel.task(repr).bind(np.sqrt)
if "--numpy-index" in sys.argv:
    node = caravel.task(list).bind("ab")
    graph = [caravel.task(function).bind(node[np.int64(0)]) for function in (len, repr)]
try:
    run = caravel.connect().submit(graph, idempotency_key="daily")
    run.result(60)
    print(f"is_repeat={run.is_repeat}")
except caravel.IdempotencyKeyError as error:
    print(repr(error))
"""

if __name__ == "__main__":
    got = run_across_upgrade(PROGRAM, *sys.argv[1:])
    sys.exit(report_outcome("is_repeat=True", got, got == "is_repeat=True"))
