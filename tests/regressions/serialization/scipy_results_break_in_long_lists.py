# shared-cluster: 2
"""A list of 64 or more SciPy result tuples loses their extra fields (VAL1, P4).

The run of `linregress` completes, but no process can load its output.
With --control the lists have 63 items.
"""

import scipy.stats
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
ROW_COUNT = 63 if IS_CONTROL else 64


@caravel.task
def fit_trends(row_count):
    return [scipy.stats.linregress([1, 2, 3, 4], [1, 2, row, 5]) for row in range(row_count)]


@caravel.task
def correlate_rows(row_count):
    return [scipy.stats.spearmanr([1, 2, 3, 4], [1, 2, row, 5]) for row in range(row_count)]


def read_fields(get_trends, get_correlations):
    return [
        describe_outcome(lambda: float(get_trends()[0].intercept_stderr)),
        describe_outcome(lambda: float(get_correlations()[0].correlation)),
    ]


if __name__ == "__main__":
    expected = read_fields(lambda: fit_trends(ROW_COUNT), lambda: correlate_rows(ROW_COUNT))
    with start_value_cluster() as cluster, cluster.connect() as client:
        trend_run = client.submit(fit_trends.bind(ROW_COUNT))
        correlation_run = client.submit(correlate_rows.bind(ROW_COUNT))
        print("status:", trend_run.wait(TIMEOUT_S), correlation_run.wait(TIMEOUT_S))
        got = read_fields(trend_run.result, correlation_run.result)
    exit_with_verdict(expected, got)
