"""`submit` of a Zarr write converts each chunk's task twice, and resolves its path 20 times.

The control submits the array without its write.
"""

import os
import sys
from unittest import mock

import dask.array as da
import numpy as np
from _support import IS_CONTROL, start_value_client

from caravel.graph.dask_adapter.steps import StepBuilder

TIMEOUT_S = 120
CHUNK_COUNT = 300

with start_value_client() as client:
    array = da.ones(CHUNK_COUNT, chunks=1).map_blocks(np.negative)
    outputs = array if IS_CONTROL else array.to_zarr("map.zarr", compute=False)
    with (
        mock.patch("os.path.realpath", wraps=os.path.realpath) as resolve_path,
        mock.patch(
            "caravel.graph.dask_adapter.compiler.StepBuilder", wraps=StepBuilder
        ) as create_builder,
    ):
        client.submit(outputs, timeout=TIMEOUT_S).cancel()
resolution_count = sum("map.zarr" in str(call) for call in resolve_path.call_args_list)
counts = {"resolution_count": resolution_count, "conversion_count": create_builder.call_count}
print(f"expected counts below {1.5 * CHUNK_COUNT}, got {counts}")
sys.exit(max(counts.values()) >= 1.5 * CHUNK_COUNT)
