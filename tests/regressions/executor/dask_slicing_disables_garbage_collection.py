"""A task that slices a Dask array leaves its executor without a cyclic garbage collector.

Dask restores the state that the collector had when `dask.array` was imported, and a template
imported it with the collector disabled. With --control, the task takes no slice.
"""

import gc

import dask.array as da
from _support import IS_CONTROL, exit_with_verdict, run_task, start_value_client


def is_collector_active():
    array = da.ones(4)
    if not IS_CONTROL:
        array = array[1:]
    return gc.isenabled() and gc.get_threshold()[0] > 0


with start_value_client() as client:
    got = run_task(client, is_collector_active)
exit_with_verdict(True, got)
