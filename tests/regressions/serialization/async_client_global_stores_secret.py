"""A task that refers to a global `AsyncClient` stores the cluster secret with its run.

A blocking `Client` in the same position is refused with `SerializationError`. With --control the
global is such a `Client`.
"""

import base64
import tomllib

from _live_files import glob_paths, read_files
from _support import IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster

import caravel

reporting_client = None


@caravel.task(retries=0)
def summarize_tile(value):
    if value < 0:
        print("reporting with", reporting_client)
    return value


def main():
    global reporting_client
    with start_multi_user_cluster() as (cluster, _), cluster.connect() as client:
        connect = caravel.connect if IS_CONTROL else caravel.connect_async
        reporting_client = connect(cluster.cluster_file)
        client.submit(summarize_tile.bind(1)).wait(timeout=60)
        config = tomllib.loads(cluster.cluster_file.read_text())
        secret = base64.b64decode(config["credentials"]["secret"])
        names = [
            str(path.relative_to(cluster.directory))
            for path, data in read_files(glob_paths(cluster.directory, "store-*/**/*")).items()
            if secret in data
        ]
    exit_with_verdict("no replica file has the cluster secret", names or "none has it", not names)


if __name__ == "__main__":
    main()
