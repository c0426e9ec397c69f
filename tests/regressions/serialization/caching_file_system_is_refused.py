"""A task cannot take a `simplecache::` or `filecache::` file system of fsspec.

`reduce_file_system` calls `file_system.__reduce_ex__`, for which `CachingFileSystem` raises
`AttributeError`. No credential is involved. With --control the URL has no cache.
"""

import dask.bag
import fsspec
from _support import IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster

import caravel


@caravel.task
def read_file(open_file):
    with open_file as file:
        return file.read()


def get_outcome(function):
    try:
        return function()
    except Exception as error:
        return repr(error)[:110]


if __name__ == "__main__":
    outcomes = []
    with start_multi_user_cluster(workers=1) as (cluster, directory):
        (path := directory / "scene.txt").write_text("flood")
        with caravel.connect(cluster.cluster_file) as client:
            for protocol in "simplecache", "filecache":
                url = f"file://{path}" if IS_CONTROL else f"{protocol}::file://{path}"
                for function in (
                    lambda: client.submit(read_file.bind(fsspec.open(url, "rt"))).result(120),
                    lambda: dask.bag.read_text(url).compute(scheduler=client.get)[0],
                ):
                    outcomes.append(get_outcome(function))
    exit_with_verdict(["flood"] * 4, outcomes, outcomes == ["flood"] * 4)
