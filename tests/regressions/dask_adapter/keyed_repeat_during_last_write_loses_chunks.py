# marks: slow
# requires: birth_times
"""A keyed repeat reports success, and the overwritten local Zarr array lacks most of its chunks.

The repeat builds its graph, which empties the target, while the first run writes its last chunk.
That chunk then hides the loss, and the first run completes although its marker is gone. The store's
wrapper only fixes this order. In the control, the first run completes before the repeat.
"""

import asyncio
import glob
import os
import pathlib
import time

import dask.array as da
import xarray as xr
import zarr
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client


class SlowStore(zarr.storage.WrapperStore):
    async def set(self, key, value):
        if key == "rain/c/3":
            pathlib.Path("is_writing").touch()
            while not os.path.exists("is_released"):
                await asyncio.sleep(0.01)
        await super().set(key, value)


def build_write():
    store = SlowStore(zarr.storage.LocalStore(os.path.abspath("out")))
    dataset = xr.Dataset({"rain": ("x", da.ones(4, chunks=1))})
    return dataset.to_zarr(store, mode="w", compute=False, consolidated=False)


def wait_until(predicate):
    deadline = time.monotonic() + 120
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def submit_and_sum(write):
    client.submit(write, idempotency_key="rain").result(timeout=120)
    return float(xr.open_zarr("out", chunks=None, consolidated=False).rain.sum())


with start_value_client(slot_count=4) as client:
    first_run = client.submit(build_write(), idempotency_key="rain")
    wait_until(lambda: os.path.exists("is_writing") and len(glob.glob("out/rain/c/[0-2]")) == 3)
    if IS_CONTROL:
        pathlib.Path("is_released").touch()
        first_run.result(timeout=120)
    time.sleep(1.05)  # A new process takes longer. The ID of a run has its time in whole seconds.
    write = build_write()
    pathlib.Path("is_released").touch()
    describe_outcome(first_run.result, 120)
    got = describe_outcome(submit_and_sum, write)
exit_with_verdict(4.0, got)
