# shared-cluster: 1
"""After a cell has run many times, tasks execute an earlier version of its base class (VAL1).

The subclass is unchanged, so it gets the token of a version that the client has garbage collected.
With --control the client keeps a reference to every version.
"""

import gc

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel  # noqa: F401 (the cells use it)

TIMEOUT_S = 90
CELL = """
class Classifier:
    def get_threshold(self):
        return {threshold}


class FloodClassifier(Classifier):
    pass


@caravel.task
def get_threshold():
    return FloodClassifier().get_threshold()
"""

if __name__ == "__main__":
    namespace, expected, got, kept_classes = globals(), [], [], []
    with start_value_cluster(slot_count=1) as cluster, cluster.connect() as client:
        for threshold in range(24):
            exec(CELL.format(threshold=threshold), namespace)  # As a notebook runs an edited cell.
            if IS_CONTROL:
                kept_classes.append(namespace["FloodClassifier"])
            gc.collect()  # Without this call the fault begins later, near the 70th version.
            expected.append(namespace["get_threshold"]())
            got.append(client.submit(namespace["get_threshold"].bind()).result(TIMEOUT_S))
    exit_with_verdict(expected, got)
