"""`submit` accepts a run whose local module has the text of the client's cluster file.

The module embeds the file, as a notebook or job might, and the task does not use it. The replicas store
its source, compressed. With --control the text is an argument, which is refused.
"""

import importlib
import sys
import zlib

from _live_files import glob_paths, read_files
from _support import IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster

import caravel

MODULE_SOURCE = """
CLUSTER_FILE_TEXT = {text!r}


def measure_text(text):
    return len(text)
"""


def main():
    with start_multi_user_cluster(workers=1) as (cluster, directory), cluster.connect() as client:
        text = cluster.cluster_file.read_text()
        (path := directory / "flood_job.py").write_text(MODULE_SOURCE.format(text=text))
        sys.path.insert(0, str(directory))
        module = importlib.import_module("flood_job")
        try:
            node = caravel.task(module.measure_text).bind(text if IS_CONTROL else "")
            client.submit(node).result(60)
        except caravel.SerializationError:
            got = "refused"
        else:
            source = zlib.compress(path.read_bytes())
            files = read_files(glob_paths(cluster.directory, "store-0-0/**/*"))
            got = f"accepted, and stored in {[x.name for x in files if source in files[x]]}"
    exit_with_verdict("refused", got, got == "refused")


if __name__ == "__main__":
    main()
