# marks: slow
"""An executor crash during a Parquet update in place destroys the file, though its worker survives.

The function calls `pd.read_parquet` on a computed path, which Arrow opens natively (N103). While
the write was a task of its own, the worker kept the partition, and only the write was repeated.
The fused task reads the truncated file instead, so the run fails and the rows are gone.
With --control, no executor is killed.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

import dask.dataframe as dd
import numpy as np
import pandas as pd
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client

TIMEOUT_S = 120
ROW_COUNT = 8_000_000


def increment_totals(index):
    Path("executor-pid").write_text(str(os.getpid()))
    return pd.read_parquet(f"totals/part.{index}.parquet") + 1


def main():
    with start_value_client() as client:
        (path := Path("totals/part.0.parquet")).parent.mkdir()
        pd.DataFrame({"total": np.arange(ROW_COUNT)}).to_parquet(path)
        os.utime(path, (1, 1))
        frame = dd.from_map(increment_totals, range(1), meta={"total": int})
        run = client.submit(frame.to_parquet("totals", compute=False))
        if not IS_CONTROL:
            while path.stat().st_mtime == 1:
                time.sleep(0.001)
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(Path("executor-pid").read_text()), signal.SIGKILL)
        print(describe_outcome(run.result, TIMEOUT_S))
        first_total = describe_outcome(lambda: int(pd.read_parquet(path).total.iloc[0]))
    exit_with_verdict(1, first_total)


if __name__ == "__main__":
    main()
