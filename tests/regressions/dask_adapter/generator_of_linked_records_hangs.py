"""A lazy partition of 36 records that refer to their neighbors never leaves its task.

0.4.0 returns it at once. With --control, the records have no neighbors.
"""

import sys

import dask.bag as db
from _support import HANG_TIMEOUT_S

import caravel


class Field:
    def __init__(self, row, column):
        self.row, self.column, self.neighbors = row, column, []


def iterate_fields(sizes, max_distance):
    for size in sizes:
        fields = [Field(row, column) for row in range(size) for column in range(size)]
        for field in fields:
            for other in fields:
                if (
                    0
                    < abs(field.row - other.row) + abs(field.column - other.column)
                    <= max_distance
                ):
                    field.neighbors.append(other)
        yield from fields


def main():
    fields = db.from_sequence([6, 6]).map_partitions(
        iterate_fields, int("--control" not in sys.argv)
    )
    expected = len(fields.compute(scheduler="sync"))
    with caravel.LocalCluster(1, 1) as cluster, cluster.connect() as client:
        try:
            actual = len(
                fields.compute(scheduler=client.get, task_timeout=HANG_TIMEOUT_S, retries=0)
            )
        except caravel.RunFailedError as error:
            actual = str(error).splitlines()[0]
    print(f"expected {expected} fields, got {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    sys.exit(main())
