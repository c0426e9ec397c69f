"""In a custom cluster directory, a replica directory that is recreated becomes readable by tasks.

The operator removes the directory of a stopped replica, which then restarts empty and catches up.
An ordinary user's task then reads another user's private run from it. With --control the operator
removes only the directory's entries.
"""

import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file, run_command

import caravel
from caravel.cluster.provisioning import remove_cluster_directory

MEMORY_LIMIT = 256 << 20


@caravel.task
def find_text(directory, reversed_text):
    paths = [path for path in directory.rglob("*") if path.is_file()]
    return [path.name for path in paths if reversed_text[::-1].encode() in path.read_bytes()]


def empty_replica(cluster, node):
    os.kill(node.pid, signal.SIGTERM)
    while any(item.is_alive for item in cluster.list_nodes() if item.name == node.name):
        time.sleep(0.1)
    for path in list(node.directory.iterdir()) if IS_CONTROL else [node.directory]:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    cluster.restart_node(node.name)
    deadline = time.monotonic() + 60
    while run_command(cluster.cluster_file, "shard").returncode:
        assert time.monotonic() < deadline, "the replica has not caught up"


def main():
    password = "example-" + os.urandom(8).hex()
    with tempfile.TemporaryDirectory(prefix="find-") as name:
        os.environ["TMPDIR"] = name
        directory = Path(name, "project")
        cluster = caravel.LocalCluster(2, 1, directory=directory, memory_limit=MEMORY_LIMIT)
        try:
            with (
                caravel.connect(issue_user_file(cluster, Path(name), "ada")) as ada,
                caravel.connect(issue_user_file(cluster, Path(name), "bob")) as bob,
            ):
                variables = {"CATALOG_PASSWORD": password}
                ada.submit(caravel.task(abs).bind(-1), environment_variables=variables).wait(60)
                node = next(
                    x for x in cluster.list_nodes() if x.role == "store" and not x.is_leader
                )
                search = find_text.bind(node.directory, password[::-1])
                assert bob.submit(search).result(timeout=60) == []
                empty_replica(cluster, node)
                names = bob.submit(search).get_partial_result(timeout=60, default=[])
        finally:
            cluster.close()
            remove_cluster_directory(directory)
    got = f"another user's password is readable in {names}" if names else "hidden"
    exit_with_verdict("the directory is hidden, or the task is refused", got, not names)


if __name__ == "__main__":
    main()
