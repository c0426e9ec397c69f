"""A chain that opens a file fails if `to_parquet` writes to a directory above that file.

The graph never writes the file. The call that opens it is separated and checkpointed, and its
handle cannot be pickled. 0.4.0 is right. With --control, the output has a directory of its own.
"""

import os
import sys
import tempfile

import dask.dataframe as dd
import h5py
import pandas as pd
from dask import delayed

import caravel


def read_table(file):
    return pd.DataFrame({"depth": file["depth"][:]})


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(1, 1) as cluster,
        cluster.connect() as client,
    ):
        os.mkdir(f"{directory}/raw")
        with h5py.File(path := f"{directory}/raw/gauges.h5", "w") as file:
            file["depth"] = [1, 2, 3]
        frame = dd.from_delayed([delayed(read_table)(delayed(h5py.File)(path))], {"depth": "i8"})
        output_directory = f"{directory}/output" if "--control" in sys.argv else directory
        try:
            frame.to_parquet(output_directory, compute_kwargs={"scheduler": client.get})
            actual = int(pd.read_parquet(f"{output_directory}/part.0.parquet").depth.sum())
        except caravel.RunFailedError as error:
            actual = str(error).splitlines()[0]
    print(f"expected sum 6, got {actual}")
    return int(actual != 6)


if __name__ == "__main__":
    sys.exit(main())
