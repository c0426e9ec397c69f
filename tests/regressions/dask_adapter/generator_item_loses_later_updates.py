"""A generator yields a record and completes it afterwards. The result had the incomplete record.

It needs the final state, or a refusal. With --control, the partition is a list.
"""

import sys

import dask.bag as db

import caravel


def iterate_periods(states):
    period = None
    for state in states:
        if period is None or period["state"] != state:
            period = {"state": state, "day_count": 0}
            yield period
        period["day_count"] += 1


def list_periods(states):
    return list(iterate_periods(states))


def main():
    function = list_periods if "--control" in sys.argv else iterate_periods
    states = db.from_sequence(["wet", "wet", "wet", "dry", "dry", "wet"] * 2, npartitions=2)
    periods = states.map_partitions(function)
    expected = [item["day_count"] for item in periods.compute(scheduler="sync")]
    with caravel.LocalCluster(1, 1) as cluster, cluster.connect() as client:
        try:
            actual = [item["day_count"] for item in periods.compute(scheduler=client.get)]
        except caravel.SerializationError as error:
            actual = expected if "after yielding it" in str(error) else error
    print(f"expected day counts {expected}, got {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    sys.exit(main())
