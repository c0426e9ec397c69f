"""A test replica that syncs its WAL on the event loop instead of on a thread."""

import runpy
import sys
from pathlib import Path

from caravel.raft.background import WalWriter


def write_inline(writer, batch):
    writer._storage.write(batch)
    writer._loop.call_soon(writer._on_complete, batch)


if __name__ == "__main__":
    WalWriter.submit = write_inline
    script = Path(sys.argv[0]).resolve().parents[2] / "tests/integration/raft_replica.py"
    runpy.run_path(str(script), run_name="__main__")
