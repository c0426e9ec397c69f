"""An ordinary user's `environment_variables` disable the refusal on a worker that exposes the secret.

After an editor has replaced `cluster.toml`, workers must refuse the tasks of ordinary users. The
run sets CARAVEL_SECRET_EXPOSURE. With --control it sets another variable instead.
"""

import hashlib
import os
import tempfile
from pathlib import Path

import numpy
from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file

import caravel
from caravel.cluster.provisioning import remove_cluster_directory

MEMORY_LIMIT = 256 << 20


@caravel.task
def hash_file(path):
    return hashlib.sha256(numpy.fromfile(path, dtype="u1")).hexdigest()


def replace_file(path):
    """Save `path` as an editor does: write a new file, and rename it."""
    new_path = path.with_suffix(".new")
    new_path.write_bytes(path.read_bytes())
    new_path.chmod(0o600)
    os.replace(new_path, path)


def read_secret(client, cluster_file, variables):
    run = client.submit(hash_file.bind(str(cluster_file)), environment_variables=variables)
    try:
        digest = run.result(timeout=60)
    except caravel.RunFailedError:
        return run.get_info().failure.failure.type_name
    is_equal = digest == hashlib.sha256(cluster_file.read_bytes()).hexdigest()
    return "the task read cluster.toml" if is_equal else "hidden"


def main():
    with tempfile.TemporaryDirectory(prefix="find-") as name:
        os.environ["TMPDIR"] = name
        directory = Path(name, "project")
        cluster = caravel.LocalCluster(2, 1, directory=directory, memory_limit=MEMORY_LIMIT)
        try:
            with caravel.connect(issue_user_file(cluster, Path(name), "ada")) as ada:
                assert read_secret(ada, cluster.cluster_file, {}) == "hidden"
                replace_file(cluster.cluster_file)
                assert read_secret(ada, cluster.cluster_file, {}) == "PermissionDeniedError"
                variable = "CARAVEL_EXAMPLE" if IS_CONTROL else "CARAVEL_SECRET_EXPOSURE"
                outcome = read_secret(ada, cluster.cluster_file, {variable: "{}"})
        except caravel.GraphError as error:
            outcome = type(error).__name__
        finally:
            cluster.close()
            remove_cluster_directory(directory)
    exit_with_verdict("PermissionDeniedError", outcome, outcome.endswith("Error"))


if __name__ == "__main__":
    main()
