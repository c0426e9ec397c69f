# requires: CARAVEL_040_PYTHON
# marks: slow
"""An unfinished run of 0.4.0 recomputes lost outputs whose bytes have changed since (UPG2).

It has the kinds that `tests/fixtures/lost_outputs.py` lacks. Each output has been read, so its
digest is final, and it is restored both from its producer and through a task that copies it.

--control: 0.4.0 restarts instead.
"""

import sys

from _support import report_outcome
from _upgrade import run_across_upgrade

PROGRAM = """
import collections, copy, datetime, decimal, os, pathlib, sys, time
import geopandas, numpy as np, pandas as pd, shapely, xarray as xr, zarr
import caravel

class Wrapper:
    def __init__(self, name): self.name = name
    def __getattr__(self, name): raise AttributeError(name)
class BandError(Exception):
    def __init__(self, band, level=1): super().__init__(band); self.level = level
class Names(list):
    def __init__(self, items=()): super().__init__(items)
class Distance(float):
    def __new__(cls, value): return super().__new__(cls, abs(value))
class Position(tuple):
    def __new__(cls, items): return super().__new__(cls, map(abs, items))
class Settings(collections.OrderedDict):
    def __setitem__(self, key, value): super().__setitem__(key.lower(), value)
class Slotted:
    __slots__ = ("value",)
    def __init__(self, value): self.value = value
    def __setattr__(self, name, value): object.__setattr__(self, name, abs(value))
class Catalog:
    def __init__(self, items): self.items = items
    def __getstate__(self): return {"items": copy.copy(self.items)}
class Handle:
    def __del__(self): pass
class Band(np.ma.MaskedArray): pass
class Table(pd.DataFrame): pass
class Day(datetime.date): pass
class Amount(decimal.Decimal): pass

def set_attribute(value):
    object.__setattr__(value, "sensor", "msi")
    return value
def build_box(): return shapely.set_precision(shapely.box(0, 0, 5, 5), 1.0)
def get_path(name): return os.path.join(DIRECTORY, name)
DIRECTORY = os.getcwd()

def create_zarr_array(): return zarr.open_array(get_path("tiles.zarr/red"), mode="r")
def create_zarr_group(): return zarr.open_group(get_path("tiles.zarr"), mode="r")
def create_lazy_dataset(): return xr.open_dataset(get_path("tiles.zarr"), engine="zarr")
def create_record_array(): return np.rec.fromarrays([np.arange(9), np.ones(9)], names="a,b")
def create_attribute_hook(): return Wrapper("red")
def create_exception(): return BandError("red", 2)
def create_list_subclass(): return Names(["red"])
def create_float_subclass(): return Distance(0.5)
def create_tuple_subclass(): return Position([10, 20])
def create_item_setter(): return Settings(red=1)
def create_slots_with_setter(): return Slotted(1)
def create_masked_subclass(): return set_attribute(np.ma.masked_less([1, 5], 2).view(Band))
def create_masked_attribute(): return set_attribute(np.ma.masked_less([1, 5], 2))
def create_masked_objects(): return np.ma.array(["a", None], object, mask=[0, 1])
def create_frame_subclass(): return set_attribute(Table({"a": [1, 2]}))
def create_geometry(): return build_box()
def create_geometry_column(): return geopandas.GeoSeries([build_box()] * 2)
def create_date_subclass(): return set_attribute(Day(2020, 1, 1))
def create_decimal_subclass(): return set_attribute(Amount(1))
def create_copied_state(): return (items := [1]), Catalog(items)
def create_number_sets(): return {64, 8, 0, 128, 1024}, frozenset({0.5, 2, 16}), set(range(0, 999, 17))
def create_rolling_window(): return np.lib.stride_tricks.sliding_window_view(np.arange(9000), 9)
def create_finalizer(): return Handle()

def add_padding(create_value): return create_value(), list(range(1000))  # So that it is not inline.
def copy_input(value): return list(value)
def count_items(value, *_): return len(value)
def broadcast_zeros(_): return np.broadcast_to(0.0, 10**5)
def fill_zeros(zeros): zeros.fill(1); return zeros.sum()
def wait_for_gate():
    while not os.path.exists(get_path("gate")): time.sleep(0.1)

def build_graph():
    pad, copy, count, wait = (
        caravel.task(function, retries=0)
        for function in (add_padding, copy_input, count_items, wait_for_gate)
    )
    gate, nodes = wait.bind(), []
    for name, function in list(globals().items()):
        if name.startswith("create_"):
            node = copy.options(name=f"copy_{name}").bind(pad.options(name=name).bind(function))
            nodes.append([count.bind(node), count.bind(node, gate)])
    # The earlier release sent a writable copy, as this run's later tasks must.
    return nodes, caravel.task(fill_zeros).bind(caravel.task(broadcast_zeros).bind(gate))

client, graph = caravel.connect(), build_graph()
if sys.argv[1] == "before":
    xr.Dataset({"red": ("x", np.arange(4))}).to_zarr(get_path("tiles.zarr"))
    run = client.submit(graph)
    while (info := run.get_info()).committed_count < 3 * len(graph[0]):
        assert not info.status.is_final, info.failure
        time.sleep(0.1)
    pathlib.Path("run_id").write_text(run.id)
else:
    pathlib.Path("gate").touch()
    run = client.get_run(pathlib.Path("run_id").read_text())
    try:
        assert run.result() == ([[2, 2]] * len(graph[0]), 10**5)
        tasks = [task for task in run.list_tasks() if "create_" in task.name]
        print("not restored:", [task.name for task in tasks if not task.restore_count])
    except caravel.RunFailedError as error:
        print(str(error).splitlines()[0][:400])
"""

if __name__ == "__main__":
    expected, got = "not restored: []", run_across_upgrade(PROGRAM)
    sys.exit(report_outcome(expected, got, got == expected))
