# requires: CARAVEL_040_PYTHON
# marks: slow
# case: --dataset
# case: --partial
"""An unfinished run of 0.4.0 fails with `DigestMismatch` after the upgrade (UPG2).

Its deterministic task returns an `xarray.Dataset` without attributes, which one successor has read.
Another successor waits for a task that fails until the restart.

--partial: the output has a `functools.partial` of one of the script's functions instead.
--control: 0.4.0 restarts instead.
"""

import sys

from _support import report_outcome
from _upgrade import run_across_upgrade

PROGRAM = """
import functools, os, pathlib, sys, time
import caravel, numpy, xarray

SCALE = 2
def apply_scale(value, offset): return value * SCALE + offset
def load_scene(): return xarray.Dataset({"red": ("x", numpy.arange(1000.0))})
def fit_model(): return {"predict": functools.partial(apply_scale, 1), "rows": list(range(1000))}
def count_items(value, *_): return len(value) > 0

if sys.argv[1] == "before":
    node = caravel.task(fit_model if "--partial" in sys.argv else load_scene).bind()
    gate = caravel.task(os.stat, retries=50, retry_delay=8).bind(os.path.abspath("gate"))
    count = caravel.task(count_items)
    run = caravel.connect().submit([count.bind(node), count.bind(node, gate)])
    while run.get_info().committed_count < 2:
        time.sleep(0.1)
    pathlib.Path("run_id").write_text(run.id)
else:
    pathlib.Path("gate").touch()
    try:
        print(caravel.connect().get_run(pathlib.Path("run_id").read_text()).result(90))
    except caravel.RunFailedError as error:
        print(str(error).splitlines()[0][:200])
"""

if __name__ == "__main__":
    got = run_across_upgrade(PROGRAM, *sys.argv[1:])
    sys.exit(report_outcome("[True, True]", got, got == "[True, True]"))
