# requires: root
"""Tasks read the cluster secret through a second mount of the same file system.

The cluster's parent directory is also mounted at another path, as with a bind mount of /home or two
container volumes. The script runs in its own mount namespace, and needs root or user namespaces.
With --control there is no second mount.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file

import caravel
from caravel.cluster.provisioning import remove_cluster_directory

MEMORY_LIMIT = 256 << 20


@caravel.task
def read_cluster_files(directories):
    paths = [directory / ".caravel" / "cluster.toml" for directory in directories]
    return [path.read_text() if path.exists() else "" for path in paths]


def check_isolation(directory):
    directories = data_directory, mount_point = directory / "data", directory / "home"
    for path in directories:
        path.mkdir()
    if not IS_CONTROL:
        subprocess.run(["mount", "--bind", data_directory, mount_point], check=True)
    cluster_directory = data_directory / ".caravel"
    cluster = caravel.LocalCluster(1, 1, directory=cluster_directory, memory_limit=MEMORY_LIMIT)
    try:
        with caravel.connect(issue_user_file(cluster, directory, "ada")) as ada:
            texts = ada.submit(read_cluster_files.bind(directories)).get_partial_result(60, [])
        is_exposed = cluster.cluster_file.read_text() in texts
    finally:
        cluster.close()
        remove_cluster_directory(cluster_directory)
    got = "an ordinary user's task read cluster.toml" if is_exposed else "hidden"
    exit_with_verdict("hidden, or the task is refused", got, not is_exposed)


def main():
    if "--in-namespace" in sys.argv:
        check_isolation(Path(os.environ["TMPDIR"]))
    with tempfile.TemporaryDirectory(prefix="find-") as name:
        command = ["unshare", "--mount", *(["--map-root-user"] if os.geteuid() else [])]
        command += [sys.executable, *sys.argv, "--in-namespace"]
        exit_code = subprocess.run(command, env={**os.environ, "TMPDIR": name}).returncode
    sys.exit(exit_code)


if __name__ == "__main__":
    main()
