# marks: slow
"""In a new process, a true repeat of a keyed xarray reduction to a scalar is refused.

The fingerprint hashes the `meta` of a placeholder array, which has one uninitialized element. The
control reduces only one axis, so its `meta` has no element.
"""

import subprocess
import sys
import tempfile

from _support import IS_CONTROL, exit_with_verdict

TIMEOUT_S = 90
PROCESS_COUNT = 3
PROGRAM = """
import sys
import caravel, dask.array as da, numpy as np, xarray as xr

dimension = sys.argv[2] or None
table = xr.Dataset({"a": (("y", "x"), np.ones((2, 3)))}, coords={"y": [1, 2], "x": [1, 2, 3]})
pixels = np.arange(36.0).reshape(6, 6)
graphs = [
    (table.chunk(x=1) + 0).mean("x"),
    table.chunk(y=1).mean("y"),
    *(da.from_array(pixels, chunks).sum() for chunks in (3, (6, 1), (2, 6))),
    *(xr.DataArray(da.ones((n, 4), chunks=2), dims=("y", "x")).mean(dimension) for n in (4, 5, 6)),
]
with caravel.LocalCluster(1, 1, shards=1, directory=sys.argv[1]) as cluster:
    with cluster.connect() as client:
        for index, graph in enumerate(graphs):
            try:
                client.submit(graph, idempotency_key=f"daily-{index}").wait()
            except caravel.IdempotencyKeyError:
                print(index)
"""

with tempfile.TemporaryDirectory() as directory:
    command = [sys.executable, "-c", PROGRAM, f"{directory}/cluster", "x" if IS_CONTROL else ""]
    refused_indices = [
        subprocess.check_output(command, text=True, timeout=TIMEOUT_S).split()
        for _ in range(PROCESS_COUNT)
    ]
exit_with_verdict([[]] * PROCESS_COUNT, refused_indices)
