"""`to_parquet` into an fsspec ZIP file system returns normally, but the archive lacks partitions.

Each task unpickles the file system, which opens the archive again with mode "w" and truncates it.
With --control, the target is a directory.
"""

import sys
import tempfile
import zipfile
from pathlib import Path

import dask
import dask.dataframe as dd
import fsspec
import pandas as pd

import caravel


def list_written_files(scheduler):
    frame = dd.from_pandas(pd.DataFrame({"area": range(400)}), npartitions=4)
    with tempfile.TemporaryDirectory() as directory, dask.config.set(scheduler=scheduler):
        if "--control" in sys.argv:
            frame.to_parquet(Path(directory, "fields"))
            return sorted(path.name for path in Path(directory, "fields").iterdir())
        archive_path = str(Path(directory, "export.zip"))
        archive = fsspec.filesystem("zip", fo=archive_path, mode="w")
        try:
            frame.to_parquet("fields", filesystem=archive)
        except caravel.CaravelError:
            return "a refusal"
        finally:
            archive.close()
        try:
            return sorted(zipfile.ZipFile(archive_path).namelist())
        except zipfile.BadZipFile as error:
            return repr(error)


def main():
    expected = list_written_files("sync")
    with caravel.LocalCluster(2, 1, memory_limit=1e9) as cluster, cluster.connect() as client:
        actual = list_written_files(client.get)
    print(f"expected a refusal or {expected}, got {actual}")
    return int(actual not in (expected, "a refusal"))


if __name__ == "__main__":
    sys.exit(main())
