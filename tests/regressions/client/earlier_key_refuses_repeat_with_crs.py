# requires: CARAVEL_040_PYTHON
# marks: slow
"""After the upgrade, a true repeat of a run that 0.4.0 saved with a key is refused.

Its argument is a rasterio CRS, an xarray dataset, a node beside its item, a masked array of objects,
or a geometry with a precision grid. In the control, this release saves the runs too.
"""

import os
import subprocess
import sys
import tempfile

from _support import IS_CONTROL, exit_with_verdict

TIMEOUT_S = 90
PROGRAM = """
import sys
import numpy as np, rasterio.crs, shapely, xarray as xr
import caravel

@caravel.task
def count_arguments(*arguments):
    return len(arguments)

@caravel.task
def load_scene():
    return {"red": [1]}

scene = load_scene.bind()
ARGUMENTS = {
    "crs": [rasterio.crs.CRS.from_epsg(32633)],
    "dataset": [xr.Dataset({"red": ("x", [1, 2])})],
    "item": [scene, scene["red"]],
    "masked": [np.ma.array(["a", None], dtype=object)],
    "geometry": [shapely.set_precision(shapely.Point(1, 1), 1)],
}
with caravel.LocalCluster(1, 1, shards=1, directory=sys.argv[1]) as cluster:
    with cluster.connect() as client:
        graphs = {key: count_arguments.bind(*items) for key, items in ARGUMENTS.items()}
        graphs["collection"] = xr.Dataset({"red": ("x", [1, 2])}).chunk(x=1) + 1
        for key, graph in graphs.items():
            try:
                client.submit(graph, idempotency_key=key).wait()
            except caravel.IdempotencyKeyError:
                print(key)
"""

first_python = sys.executable if IS_CONTROL else os.environ["CARAVEL_040_PYTHON"]
with tempfile.TemporaryDirectory() as directory:
    refused_keys = [
        subprocess.check_output(
            [python, "-c", PROGRAM, f"{directory}/cluster"], text=True, timeout=TIMEOUT_S
        ).split()
        for python in (first_python, sys.executable)
    ]
exit_with_verdict([[], []], refused_keys)
