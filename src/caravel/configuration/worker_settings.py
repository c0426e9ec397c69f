"""Settings of one worker process."""

from pathlib import Path

import msgspec

SPILL_DIRECTORY_NAME = "spill"


class WorkerSettings(msgspec.Struct, frozen=True):
    name: str
    host: str  # The worker listens on this host and advertises it to its peers.
    slots: int
    memory_limit: int  # Bytes.
    directory: Path  # The worker writes only to its subdirectory SPILL_DIRECTORY_NAME.
    fork_server_path: str
