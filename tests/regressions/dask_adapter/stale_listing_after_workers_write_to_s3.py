# requires: weed CARAVEL_HAS_S3FS
"""After workers have written CSV files to a bucket, the same client's `read_csv` omits them.

Under Dask's own schedulers, each write invalidates fsspec's listing cache. Here only the executors'
caches are invalidated, and the client keeps its earlier listing. No error is raised.
With --control, the listing cache is off. Needs s3fs, which conflicts with the pinned botocore:
install it and set CARAVEL_HAS_S3FS=1.
"""

import sys
import tempfile
from pathlib import Path

import dask
import dask.dataframe as dd
import pandas as pd
from _object_storage import BUCKET_NAME, HOST, S3Server

import caravel

DAY_COUNT = 3
DAILY_ROW_COUNT = 100


def count_rows_by_day(server, prefix, scheduler):
    """Write each day's files, and count the rows of all days so far."""
    options = {
        "key": "store",
        "secret": server.secret,
        "endpoint_url": f"http://{HOST}:{server.port}",
        "client_kwargs": {"region_name": "us-east-1"},
    }
    if "--control" in sys.argv:
        options["use_listings_cache"] = False
    url, row_counts = f"s3://{BUCKET_NAME}/{prefix}", []
    with dask.config.set(scheduler=scheduler):
        for day in range(DAY_COUNT):
            frame = dd.from_pandas(pd.DataFrame({"area": range(DAILY_ROW_COUNT)}), npartitions=2)
            frame.to_csv(f"{url}/day{day}-*.csv", storage_options=options)
            row_counts.append(len(dd.read_csv(f"{url}/*.csv", storage_options=options)))
    return row_counts


def main():
    with tempfile.TemporaryDirectory() as directory, S3Server(Path(directory, "s3")) as server:
        expected = count_rows_by_day(server, "sync", "sync")
        with caravel.LocalCluster(2, 1, memory_limit=1e9) as cluster, cluster.connect() as client:
            actual = count_rows_by_day(server, "cluster", client.get)
    print(f"expected row_counts={expected}, got {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    sys.exit(main())
