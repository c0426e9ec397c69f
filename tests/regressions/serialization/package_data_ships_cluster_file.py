"""A cluster file in a local package's directory is sent with the run, as if it were package data.

The operator's task reads a data file beside its module. The cluster secret then is on the store's
disks, and a worker without the package's directory writes it where every user's task can read it.
With --control the cluster file is outside the package.
"""

import os
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

from _live_files import glob_paths, read_files
from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file, start_multi_user_cluster

import caravel

PACKAGE_SOURCE = """
import time
from pathlib import Path

import caravel


@caravel.task
def read_legend():
    time.sleep(2)
    return Path(__file__).with_name("legend.txt").read_text()
"""
SUBMIT_SOURCE = """
import sys

import caravel
import maps

with caravel.connect(sys.argv[1]) as client:
    print(client.submit(maps.read_legend.bind(), pool="remote").id)
"""


@caravel.task
def read_toml_files(directory):
    paths = (Path(parent, name) for parent, _, names in os.walk(directory) for name in names)
    return {str(path): path.read_text() for path in paths if path.name == "cluster.toml"}


def main():
    with (
        start_multi_user_cluster() as (cluster, directory),
        cluster.connect() as admin,
        caravel.connect(issue_user_file(cluster, directory, "bob")) as bob,
    ):
        package = directory / "laptop" / "maps"
        package.mkdir(parents=True)
        (package / "__init__.py").write_text(PACKAGE_SOURCE)
        (package / "legend.txt").write_text("water")
        cluster_file = shutil.copy(cluster.cluster_file, package.parent if IS_CONTROL else package)
        command = [sys.executable, "-c", SUBMIT_SOURCE, cluster_file]
        run_id = subprocess.check_output(command, cwd=package.parent, text=True).strip()
        shutil.rmtree(package.parent)  # The workers lack the client's files.
        cluster.add_worker(pool="remote")
        assert admin.get_run(run_id).result(timeout=60) == "water"

        secret = tomllib.loads(cluster.cluster_file.read_text())["credentials"]["secret"]
        exposures = [
            str(path.relative_to(cluster.directory))
            for path, data in read_files(glob_paths(cluster.directory, "store-*/**/*")).items()
            if secret.encode() in data
        ]
        texts = bob.submit(read_toml_files.bind(str(directory))).result(timeout=60)
        if any(secret in text for text in texts.values()):
            exposures.append("the result of an ordinary user's task")
    exit_with_verdict("the secret is only in cluster files", exposures or "no copy", not exposures)


if __name__ == "__main__":
    main()
