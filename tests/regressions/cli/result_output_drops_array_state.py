"""`caravel result --output` drops state that `Run.result` returns (CLI4).

The values are a masked array with a hard mask, and an array subclass with an attribute.
With --control, they come from `Run.result` instead of the file.
"""

import pickle
import sys

from _pipeline import start_pipeline_cluster, submit_pipeline
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel

PIPELINE = """
import numpy as np

import caravel


class Raster(np.ndarray):
    def __array_finalize__(self, source):
        self.scale = getattr(source, "scale", 1.0)


@caravel.task
def create_arrays():
    raster = np.arange(3).view(Raster)
    raster.scale = 0.0001
    return raster, np.ma.masked_array([1, 2], [False, True], hard_mask=True)


def build_graph():
    return create_arrays.bind()
"""


def main():
    with start_pipeline_cluster(PIPELINE) as cluster:
        run_id = submit_pipeline(cluster, "build_graph")
        if IS_CONTROL:
            with caravel.connect(cluster.cluster_file) as client:
                raster, masked = client.get_run(run_id).result(HANG_TIMEOUT_S)
        else:
            cluster.run_command("result", run_id, "--output", "result.pickle")
            raster, masked = pickle.loads((cluster.root / "result.pickle").read_bytes())
    got = {"scale": raster.scale, "hardmask": masked.hardmask}
    expected = {"scale": 0.0001, "hardmask": True}
    return report_outcome(expected, got, got == expected)


if __name__ == "__main__":
    sys.exit(main())
