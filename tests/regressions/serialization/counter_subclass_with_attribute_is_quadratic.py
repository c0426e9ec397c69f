"""Each instance of a `Counter` or `defaultdict` subclass pickles its attributes once more.

2,000 counters that share one vocabulary pickle it 2,000 times. The control derives from `dict`.
"""

import collections
import time

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
MAX_DURATION_S = 4


class Histogram(dict if IS_CONTROL else collections.Counter):
    legend = None


legend = {f"class-{index}": index for index in range(100_000)}
histograms = [Histogram(water=index) for index in range(2000)]
for histogram in histograms:
    histogram.legend = legend


def count_histograms(histograms):
    return len(histograms)


with start_value_cluster() as cluster, cluster.connect() as client:
    start_time = time.process_time()
    count = client.submit(caravel.task(count_histograms).bind(histograms)).result(TIMEOUT_S)
    duration_s = time.process_time() - start_time
print(f"the client took {duration_s:.1f} s of CPU time")
exit_with_verdict((2000, True), (count, duration_s < MAX_DURATION_S))
