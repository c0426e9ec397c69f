# marks: slow
# case: empty
# case: moved
"""One idempotency key gives a second run for a Parquet write without `overwrite=True`.

The graph also inserts a row into a database, which the second run inserts again. In the case
`empty` the frame has no rows, so `partition_on` writes no file. In the case `moved` a consumer has
taken the files, and gets them twice. The control leaves files in the directory.
"""

import contextlib
import glob
import os
import shutil
import sqlite3
import sys

import dask
import dask.dataframe as dd
import pandas as pd
from _support import IS_CONTROL, exit_with_verdict, start_value_client


def execute_statement(statement):
    with contextlib.closing(sqlite3.connect("invoices.sqlite")) as connection, connection:
        return connection.execute(statement).fetchall()


def insert_invoice(_write):
    execute_statement("insert into invoices values (1)")


def submit_export(client):
    frame = dd.from_pandas(pd.DataFrame({"rain": [1.0, 2.0], "day": [1, 2]}), npartitions=2)
    threshold = 0 if IS_CONTROL or "moved" in sys.argv else 100
    write = frame[frame.rain > threshold].to_parquet("alerts", partition_on=["day"], compute=False)
    invoice = dask.delayed(insert_invoice, pure=True)(write)
    run = client.submit(invoice, idempotency_key="export")
    run.result(timeout=120)
    return run.id


with start_value_client() as client:
    execute_statement("create table invoices (amount)")
    run_ids = {submit_export(client)}
    if "moved" in sys.argv and not IS_CONTROL:
        os.mkdir("consumed")
        for path in glob.glob("alerts/*"):
            shutil.move(path, "consumed")
    run_ids.add(submit_export(client))
    got = {"runs": len(run_ids), "invoices": len(execute_statement("select * from invoices"))}
exit_with_verdict({"runs": 1, "invoices": 1}, got)
