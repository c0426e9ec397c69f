# marks: slow
"""After a worker's machine is lost in a write of part of a Zarr chunk, its staging directory stays.

The task runs again and the run completes, but `.caravel-*` with a copy of the chunk remains among
the array's chunks. `write_atomically` removes that of an earlier execution. The control kills nobody.
"""

import contextlib
import pathlib
import sys
import tempfile
import time

import dask.array as da
import psutil
import zarr
from _live_files import glob_paths
from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict, poll_until

import caravel


def list_staged_paths(path):
    return [item.name for item in glob_paths(path, "c/0/.caravel-*/*")]


def kill_process_tree(process):
    processes = [process, *process.children(recursive=True)]
    for method_name in "suspend", "kill":
        for item in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                getattr(item, method_name)()


with (
    tempfile.TemporaryDirectory() as root,
    caravel.LocalCluster(0, 1, shards=1, memory_limit=1e9) as cluster,
    cluster.connect() as client,
):
    command = [sys.executable, "-m", "caravel", "worker", "--slots=1", "--memory-limit=1GiB"]
    command += [
        "--host=127.0.0.1",
        f"--cluster={cluster.cluster_file}",
        f"--directory={root}/worker",
    ]
    worker = psutil.Popen(command)
    path, shape = pathlib.Path(root, "map.zarr"), (2, 8_000_000)
    array = zarr.create_array(path, shape=shape, chunks=shape, dtype="f8", compressors=None)
    row = da.ones((1, shape[1]), chunks=-1)
    run = client.submit(da.store(row, array, regions=(slice(0, 1),), lock=False, compute=False))
    while not (IS_CONTROL or list_staged_paths(path) or (path / "c/0/0").exists()):
        time.sleep(0.001)
    if list_staged_paths(path) and not IS_CONTROL:
        kill_process_tree(worker)
        cluster.add_worker()
    run.result(timeout=HANG_TIMEOUT_S)
    poll_until(lambda: not list_staged_paths(path))
    got = len(list_staged_paths(path))
    if worker.poll() is None:
        worker.terminate()
        worker.wait()
exit_with_verdict({"staged_count": 0}, {"staged_count": got})
