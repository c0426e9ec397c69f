# shared-cluster: 2
"""Each instance of a `Counter` or `defaultdict` subclass pickles its attributes once more.

2,000 counters that share one vocabulary pickle it 2,000 times. The control derives from `dict`.
"""

import collections
from pathlib import Path

from _support import IS_CONTROL, append_line, count_lines, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
MAX_PICKLE_COUNT = 50
LOG_PATH = Path(__file__).with_suffix(".log")


class LoggedLabel:
    def __reduce__(self):
        append_line(LOG_PATH, "pickled")
        return str, ("unknown",)


class Histogram(dict if IS_CONTROL else collections.Counter):
    legend = None


legend = {f"class-{index}": index for index in range(100_000)} | {"unknown": LoggedLabel()}
histograms = [Histogram(water=index) for index in range(2000)]
for histogram in histograms:
    histogram.legend = legend


def count_histograms(histograms):
    return len(histograms)


with start_value_cluster() as cluster, cluster.connect() as client:
    count = client.submit(caravel.task(count_histograms).bind(histograms)).result(TIMEOUT_S)
print(f"pickle_count={count_lines(LOG_PATH)}")
exit_with_verdict((2000, True), (count, 1 <= count_lines(LOG_PATH) <= MAX_PICKLE_COUNT))
