# marks: slow
"""A seeded Dask write draws other numbers once its files exist, if a built-in function follows each write.

With --control, the files are removed between the two calls.
"""

import shutil
from pathlib import Path

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
from _support import IS_CONTROL, exit_with_verdict, start_value_client

PARTITION_COUNT = 4


def simulate_rain(index):
    return pd.DataFrame({"rain": np.random.randint(1000, size=1)})


def write_tables(client):
    np.random.seed(1)
    frame = dd.from_map(simulate_rain, range(PARTITION_COUNT), meta={"rain": int})
    paths = frame.to_csv("rain/*.csv", index=False, header=False, compute=False)
    dask.compute([dask.delayed(str)(path) for path in paths], scheduler=client.get)
    return [int(Path(f"rain/{index}.csv").read_text()) for index in range(PARTITION_COUNT)]


def main():
    with start_value_client() as client:
        first_values = write_tables(client)
        if IS_CONTROL:
            shutil.rmtree("rain")
        second_values = write_tables(client)
    exit_with_verdict(first_values, second_values)


if __name__ == "__main__":
    main()
