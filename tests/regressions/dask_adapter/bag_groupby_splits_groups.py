# marks: slow
"""`Bag.groupby` returns one key several times, each with a part of its group.

It affects keys whose Dask token differs between executors: a class of the script (`groupby(type)`),
a frozenset of its enum members, and a sentinel object. With --control, the keys are their names.
"""

import enum
import sys
import time

import dask.bag as db

import caravel

IS_CONTROL = "--control" in sys.argv
UNKNOWN = object()


class Crop(enum.Enum):
    MAIZE = 1
    RICE = 2


class Flood:
    pass


class Drought:
    pass


def create_event(index):
    time.sleep(0.005)  # The partitions then run on several workers.
    return Flood() if index % 2 else Drought()


def get_event_type(event):
    return type(event).__name__ if IS_CONTROL else type(event)


def get_crops(event):
    crop = Crop.RICE if isinstance(event, Flood) else Crop.MAIZE
    return frozenset([crop.name if IS_CONTROL else crop])


def get_region(event):
    return getattr(event, "region", "unknown" if IS_CONTROL else UNKNOWN)


def compute_group_sizes(scheduler):
    events = db.from_sequence(range(480), npartitions=24).map(create_event)
    return {
        get_key.__name__: sorted(
            events.groupby(get_key).map(lambda item: len(item[1])).compute(scheduler=scheduler)
        )
        for get_key in (get_event_type, get_crops, get_region)
    }


def main():
    expected = compute_group_sizes("sync")
    with caravel.LocalCluster(3, 1, memory_limit=1e9) as cluster, cluster.connect() as client:
        actual = compute_group_sizes(client.get)
    print(f"expected {expected}, got {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    sys.exit(main())
