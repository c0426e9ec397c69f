# marks: slow
"""An update in place of CSV files is applied twice, or empties a file, after a worker's crash.

Library functions compute the paths and read them, so no task is monitored. The control passes the
same paths as literals, and also kills the workers.
"""

import os
import pathlib
import tempfile
import threading
import time

import dask
import dask.dataframe as dd
import pandas as pd
from _live_files import stat_files
from _support import IS_CONTROL, describe_outcome, exit_with_verdict

import caravel

FILE_COUNT, ROW_COUNT, ROUND_COUNT = 60, 20_000, 3


def kill_workers(cluster, paths, start_time_ns, is_finished):
    while not is_finished.wait(0.01):
        if sum(item.st_mtime_ns > start_time_ns for item in stat_files(paths).values()) > 8:
            for node in cluster.list_nodes():
                if node.role == "worker":
                    cluster.restart_node(node.name)
            return


def count_wrong_files(cluster, client, directory):
    names = [f"{index:02}.csv" for index in range(FILE_COUNT)]
    paths = [pathlib.Path(directory, name) for name in names]
    for path in paths:
        path.write_text("value\n" + "1\n" * ROW_COUNT)
    join_path = os.path.join if IS_CONTROL else dask.delayed(os.path.join)
    tables = [dask.delayed(pd.read_csv)(join_path(directory, name)) for name in names]
    frame = dd.from_delayed(tables, meta={"value": int}) + 1
    writes = frame.to_csv(f"{directory}/*.csv", index=False, compute=False)
    time.sleep(0.1)
    arguments = cluster, paths, time.time_ns(), (is_finished := threading.Event())
    (killer := threading.Thread(target=kill_workers, args=arguments)).start()
    print(str(describe_outcome(dask.compute, writes, scheduler=client.get))[:200])
    is_finished.set()
    killer.join()
    return sum(path.read_text() != "value\n" + "2\n" * ROW_COUNT for path in paths)


with (
    tempfile.TemporaryDirectory() as root,
    caravel.LocalCluster(2, 2, shards=1, memory_limit=1e9) as cluster,
    cluster.connect() as client,
):
    got = [
        count_wrong_files(cluster, client, tempfile.mkdtemp(dir=root)) for _ in range(ROUND_COUNT)
    ]
exit_with_verdict([0] * ROUND_COUNT, got)
