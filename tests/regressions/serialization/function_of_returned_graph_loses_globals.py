# shared-cluster: 2
"""A task assigns a global and returns a graph. A function from that graph reads the old value.

The direct calls and 0.4.0 give the assigned value.
With `--control`, the task returns the function itself instead of a graph.
"""

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
SCALE = 1


@caravel.task
def build_converter():
    return lambda value: value * SCALE


@caravel.task
def calibrate_sensor():
    global SCALE
    SCALE = 5
    return (lambda value: value * SCALE) if IS_CONTROL else build_converter.bind()


@caravel.task
def convert_value(converter):
    return converter(10) if SCALE else None


if __name__ == "__main__":
    node = convert_value.bind(calibrate_sensor.bind())
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = describe_outcome(lambda: client.submit(node).result(TIMEOUT_S))
    exit_with_verdict(50, got)
