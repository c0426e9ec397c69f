# shared-cluster: 2
"""A global that changes while another thread binds keeps its old value in all later binds (VAL2).

Each checked `bind` starts after the assignment, and after the other thread has ended.
With --control the assignment waits until the other thread has ended.
"""

import dataclasses
import threading
import time

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


@dataclasses.dataclass
class Field:
    area: int


THRESHOLD = 0
FIELDS = [Field(index) for index in range(5000)]


@caravel.task
def describe_settings():
    return THRESHOLD, len(FIELDS)


if __name__ == "__main__":
    expected, got = [], []
    with start_value_cluster() as cluster, cluster.connect() as client:
        for threshold in range(1, 9):
            FIELDS.append(Field(0))  # The next bind must copy the globals again.
            thread = threading.Thread(target=describe_settings.bind)
            thread.start()
            if IS_CONTROL:
                thread.join()
            time.sleep(0.01)
            THRESHOLD = threshold
            thread.join()
            expected.append(describe_settings()[0])
            got.append(client.submit(describe_settings.bind()).result(TIMEOUT_S)[0])
    exit_with_verdict(expected, got)
