# shared-cluster: 2
"""After `from matplotlib import rcParams`, a task's `rcParams` is not Matplotlib's (VAL1).

So the task's own settings have no effect. `zarr.config`, `sys.path` and the like fail likewise.
With --control the tasks name the objects through their modules.
"""

import matplotlib
import zarr
from _support import IS_CONTROL, exit_with_verdict, start_value_cluster
from matplotlib import rcParams
from matplotlib.figure import Figure
from zarr import config

import caravel

TIMEOUT_S = 90


@caravel.task
def get_figure_dpi():
    (matplotlib.rcParams if IS_CONTROL else rcParams)["figure.dpi"] = 300
    return Figure().dpi


@caravel.task
def get_array_order():
    with (zarr.config if IS_CONTROL else config).set({"array.order": "F"}):
        return zarr.create_array({}, shape=(2, 2), dtype="u1").order


if __name__ == "__main__":
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = client.submit([get_figure_dpi.bind(), get_array_order.bind()]).result(TIMEOUT_S)
    exit_with_verdict([get_figure_dpi(), get_array_order()], got)
