"""An iterator inside a returned tuple is read to its end, once for each reference to it.

So `(values, values)` has an empty second item. 0.4.0 is right. With --control, they are in a dict.
"""

import sys

from dask import delayed

import caravel


def build_readers(uses_dict):
    values = iter([1, 2, 3, 4])
    return {0: values, 1: values} if uses_dict else (values, values)


def main():
    readers = delayed(build_readers)("--control" in sys.argv)
    with caravel.LocalCluster(1, 1) as cluster, cluster.connect() as client:
        results = [readers.compute(scheduler=scheduler) for scheduler in ("sync", client.get)]
    expected, actual = (list(zip(result[0], result[1], strict=False)) for result in results)
    print(f"expected {expected}, got {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    sys.exit(main())
