# shared-cluster: 2
"""Two distinct arrays above 256 KiB with equal content become one array in a task (VAL1, P2).

It affects globals, closures, default values and the attributes of a bound method's object.
With --control the second array starts with one different item.
"""

import numpy as np
from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
TOTAL = np.zeros((256, 256))
COUNT = np.zeros((256, 256))
if IS_CONTROL:
    COUNT[-1, -1] = 1


@caravel.task
def compute_global_mean(values):
    for value in values:
        TOTAL[:] += value
        COUNT[:] += 1
    return float(TOTAL[0, 0] / COUNT[0, 0])


class Mosaic:
    def __init__(self):
        self.total = np.zeros((256, 256))
        self.count = np.zeros((256, 256))
        if IS_CONTROL:
            self.count[-1, -1] = 1

    @caravel.task
    def compute_mean(self, values):
        for value in values:
            self.total += value
            self.count += 1
        return float(self.total[0, 0] / self.count[0, 0])


if __name__ == "__main__":
    values, mosaic = [10.0, 20.0, 30.0], Mosaic()
    nodes = [compute_global_mean.bind(values), mosaic.compute_mean.bind(values)]
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = client.submit(nodes).result(TIMEOUT_S)
    print("run_sequential:", caravel.run_sequential(nodes))
    exit_with_verdict([compute_global_mean(values), mosaic.compute_mean(values)], got)
