# known-issue: K64
"""K64: a running task of an ordinary user reads `cluster.toml` after an editor has replaced it.

The cluster is in a directory that its user named. With --control, the file is edited in place.
"""

import shutil
import time
from pathlib import Path

from _cases import TIMEOUT_S
from _support import (
    IS_CONTROL,
    exit_with_verdict,
    get_call_outcome,
    poll_until,
    start_cluster_with_directory,
)

import caravel


@caravel.task(retries=0)
def can_read_secret(cluster_file, directory):
    def has_secret():
        try:
            return "secret" in Path(cluster_file).read_text()
        except OSError:
            return False

    was_readable = has_secret()
    Path(directory, "started").touch()
    while not Path(directory, "edited").exists():
        time.sleep(0.05)
    return {"before": was_readable, "after": has_secret()}


with start_cluster_with_directory() as (cluster, directory), cluster.connect(user="ada") as client:
    path = cluster.cluster_file
    run = client.submit(can_read_secret.bind(str(path), str(directory)))
    assert poll_until((directory / "started").exists)
    edited_path = path if IS_CONTROL else shutil.copy(path, path.with_suffix(".new"))
    with open(edited_path, "a") as file:
        file.write("# A comment.\n")
    edited_path.rename(path)
    time.sleep(2)
    (directory / "edited").touch()
    got = get_call_outcome(lambda: run.result(TIMEOUT_S))
is_refused = isinstance(got, str) and got.startswith("PermissionDeniedError")
exit_with_verdict(got if is_refused else {"before": False, "after": False}, got)
