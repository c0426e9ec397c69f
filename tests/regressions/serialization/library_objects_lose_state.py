# shared-cluster: 1
"""A masked array and a dataframe subclass lose attributes, and a geometry its precision grid.

Plain array subclasses and plain dataframes keep attributes. The control builds them in the task.
"""

import numpy as np
import pandas as pd
import shapely
from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client


class SceneTable(pd.DataFrame):
    pass


def build_values():
    band, table = np.ma.array([1.0]), SceneTable({"area": [1]})
    band.nodata, table.sensor = -1, "S2"
    return band, table, shapely.set_precision(shapely.box(0, 0, 10, 10), 1)


def describe_values(values):
    band, table, field = values or build_values()
    area = field.intersection(shapely.box(0.3, 0.3, 5.4, 5.4)).area
    return getattr(band, "nodata", None), getattr(table, "sensor", None), round(area, 2)


values = None if IS_CONTROL else build_values()
expected = call_directly(describe_values, values)
with start_value_client() as client:
    got = run_task(client, describe_values, values)
exit_with_verdict(expected, got)
