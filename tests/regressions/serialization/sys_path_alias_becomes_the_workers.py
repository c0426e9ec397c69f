# shared-cluster: 2
"""A global that refers to `sys.path` has the executor's entries instead of the client's.

0.4.0 is right. With `--control`, the global is a copy of the list.
"""

import sys

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90

sys.path.append("/data/plugins")
SEARCH_PATH = list(sys.path) if IS_CONTROL else sys.path


@caravel.task
def get_last_directory():
    return SEARCH_PATH[-1]


if __name__ == "__main__":
    node = get_last_directory.bind()
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = describe_outcome(lambda: client.submit(node).result(TIMEOUT_S))
    exit_with_verdict("/data/plugins", got)
