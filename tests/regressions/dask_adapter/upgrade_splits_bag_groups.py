# requires: CARAVEL_040_PYTHON
# marks: slow
"""An unfinished `Bag.groupby` of 0.4.0 completes with split groups after the upgrade (P2, UPG2).

Three partitions were routed before the upgrade, and the fourth is routed after it. The keys are
frozensets of integers, which each release alone groups correctly.

--control: 0.4.0 restarts instead.
"""

import sys

from _support import report_outcome
from _upgrade import run_across_upgrade

PROGRAM = """
import os, pathlib, sys, time
import caravel, dask.bag

def load_tile(index):
    while index == 0 and not os.path.exists("gate"):
        time.sleep(0.1)
    return index

if sys.argv[1] == "before":
    tiles = dask.bag.range(24, npartitions=4).map(load_tile)
    groups = tiles.groupby(lambda index: frozenset({index % 2, 2 + index % 3}))
    run = caravel.connect().submit(groups.map(lambda group: len(group[1])))
    time.sleep(5)
    pathlib.Path("run_id").write_text(run.id)
else:
    pathlib.Path("gate").touch()
    print(sorted(caravel.connect().get_run(pathlib.Path("run_id").read_text()).result(90)))
"""

if __name__ == "__main__":
    expected, got = str([4] * 6), run_across_upgrade(PROGRAM)
    sys.exit(report_outcome(f"group sizes {expected}", got, got == expected))
