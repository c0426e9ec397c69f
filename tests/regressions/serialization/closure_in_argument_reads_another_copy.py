"""A closure inside an argument gets its own copy of each object that the argument also holds.

`--control` passes the same objects as outputs.
"""

from _support import IS_CONTROL, exit_with_verdict, start_cluster

import caravel


class Scaler:
    def __init__(self):
        self.factor = 1
        self.scale_value = lambda value: value * self.factor


@caravel.task
def create_scaler():
    return Scaler()


@caravel.task
def scale_by_ten(scaler, value):
    scaler.factor = 10
    return scaler.scale_value(value)


@caravel.task
def create_collector():
    rows = []
    return {"rows": rows, "add_row": lambda row: rows.append(row)}


@caravel.task
def collect_row(collector, row):
    collector["add_row"](row)
    return collector["rows"]


if __name__ == "__main__":
    scaler = create_scaler.bind() if IS_CONTROL else create_scaler()
    collector = create_collector.bind() if IS_CONTROL else create_collector()
    nodes = [scale_by_ten.bind(scaler, 2), collect_row.bind(collector, "north")]
    with start_cluster() as cluster, cluster.connect() as client:
        result = client.submit(nodes).result(60)
    exit_with_verdict([scale_by_ten(Scaler(), 2), collect_row(create_collector(), "north")], result)
