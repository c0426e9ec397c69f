# shared-cluster: 2
"""While `run_sequential` runs in a thread, another thread binds its old globals (VAL2, API2).

That thread's assignment is also undone. With --control it waits for `run_sequential` to end.
"""

import threading
import time

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
SCALE = 1


@caravel.task
def get_scale(duration_s):
    time.sleep(duration_s)
    return SCALE


if __name__ == "__main__":
    with start_value_cluster() as cluster, cluster.connect() as client:
        thread = threading.Thread(target=caravel.run_sequential, args=(get_scale.bind(3),))
        SCALE = 2
        thread.start()
        thread.join(None if IS_CONTROL else 1)
        nodes = [get_scale.bind(0)]
        SCALE = 3
        thread.join()
        nodes.append(get_scale.bind(0))
        got = client.submit(nodes).result(TIMEOUT_S)
    exit_with_verdict([2, 3], got)
