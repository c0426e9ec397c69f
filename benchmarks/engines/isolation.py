"""The set-up that both peers need."""

import os
import socket
import sys
from pathlib import Path


def prepare_peer_environment() -> None:
    """Exit unless only loopback exists: by default Dask and Ray contact outside addresses."""
    interfaces = [name for _, name in socket.if_nameindex()]
    if interfaces != ["lo"]:
        sys.exit(f"found {interfaces=}; run Dask and Ray through benchmarks/isolated")
    project_directory = Path(__file__).parents[2]
    os.environ.update(
        PYTHONPATH=f"{project_directory}:{project_directory / 'examples'}",
        OMP_NUM_THREADS="1",
        OPENBLAS_NUM_THREADS="1",
    )
    # Caravel's executors keep freed heap memory for the next task, so the peers' processes do too.
    os.environ.setdefault("MALLOC_MMAP_MAX_", "0")
    os.environ.setdefault("MALLOC_TRIM_THRESHOLD_", "200000000")
