"""Two closures of one output no longer share their `nonlocal` variable.

`--control` keeps the total in a list that both closures refer to.
"""

from _support import IS_CONTROL, exit_with_verdict, start_cluster

import caravel


@caravel.task
def create_accumulator():
    total, totals = 0, [0]

    def add_value(value):
        nonlocal total
        total += value
        totals[0] += value

    def get_total():
        return totals[0] if IS_CONTROL else total

    return add_value, get_total


@caravel.task
def sum_values(accumulator, values):
    add_value, get_total = accumulator
    for value in values:
        add_value(value)
    return get_total()


if __name__ == "__main__":
    with start_cluster() as cluster, cluster.connect() as client:
        result = client.submit(sum_values.bind(create_accumulator.bind(), [1, 2, 3])).result(60)
    exit_with_verdict(sum_values(create_accumulator(), [1, 2, 3]), result)
