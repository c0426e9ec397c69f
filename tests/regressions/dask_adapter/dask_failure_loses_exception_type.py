"""Some task exceptions reach the caller of `compute` as a plain `RunFailedError`.

An `except urllib.error.HTTPError` clause, for example, no longer matches.
With --control, the tasks raise `KeyError` and `FileNotFoundError`.
"""

import sys
import urllib.error

import dask

import caravel


class TileError(Exception):
    def __init__(self, tile_id, reason):
        super().__init__(f"{tile_id}: {reason}")


def raise_error(type_name):
    raise {
        "HTTPError": urllib.error.HTTPError("tile.tif", 404, "Not Found", {}, None),
        "TileError": TileError("33UUP", "cloud cover"),
        "ExceptionGroup": ExceptionGroup("downloads", [ValueError("tile")]),
        "KeyError": KeyError("band"),
        "FileNotFoundError": FileNotFoundError(2, "No such file"),
    }[type_name]


def main():
    error_types = [urllib.error.HTTPError, TileError, ExceptionGroup]
    if "--control" in sys.argv:
        error_types = [KeyError, FileNotFoundError]
    missed_names = []
    with caravel.LocalCluster(1, 1, memory_limit=1e9) as cluster, cluster.connect() as client:
        for error_type in error_types:
            try:
                dask.delayed(raise_error)(error_type.__name__).compute(scheduler=client.get)
            except error_type:
                pass
            except caravel.RunFailedError:
                missed_names.append(error_type.__name__)
    print(f"expected no exception to miss its except clause, got {missed_names}")
    return int(bool(missed_names))


if __name__ == "__main__":
    sys.exit(main())
