"""The set-up that both peers need."""

import os
from pathlib import Path

from benchmarks.harness.hosts import require_isolated_network


def prepare_peer_environment() -> None:
    require_isolated_network()  # By default Dask and Ray contact outside addresses.
    project_directory = Path(__file__).parents[2]
    os.environ.update(
        PYTHONPATH=f"{project_directory}:{project_directory / 'examples'}",
        OMP_NUM_THREADS="1",
        OPENBLAS_NUM_THREADS="1",
    )
    # Caravel's executors keep freed heap memory for the next task, so the peers' processes do too.
    os.environ.setdefault("MALLOC_MMAP_MAX_", "0")
    os.environ.setdefault("MALLOC_TRIM_THRESHOLD_", "200000000")
