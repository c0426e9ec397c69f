# requires: CARAVEL_040_PYTHON
# marks: slow
# case: --crs
# case: --geometry
# case: --bag
"""After the upgrade, an unchanged program's idempotency key is refused as another graph (DUR8).

The graph has a `rasterio.crs.CRS` as an argument.

--geometry: the argument is a Shapely geometry with a precision grid instead.
--bag: the graph is a `Bag.groupby(shuffle="tasks")` instead.
--control: 0.4.0 restarts instead.
"""

import sys

from _support import report_outcome
from _upgrade import run_across_upgrade

PROGRAM = """
import sys
import caravel, dask.bag, rasterio.crs, shapely

value = rasterio.crs.CRS.from_epsg(32631)
if "--geometry" in sys.argv:
    value = shapely.set_precision(shapely.box(0, 0, 1, 1), 0.1)
graph = caravel.task(bool).bind(value)
if "--bag" in sys.argv:
    graph = dask.bag.range(40, npartitions=4).groupby(bool, shuffle="tasks").count()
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
