"""Files that only their owner can read."""

import os
import tempfile
from pathlib import Path

from caravel.file_system import sync_path


def write_private_file(path: Path, content: bytes) -> None:
    """Replace `path` with `content` atomically and durably, with mode 0600 and the same owner."""
    path = path.resolve()  # A symbolic link stays one.
    file_descriptor, temporary_path = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(file_descriptor, "wb") as file:
            if path.exists():
                # After an edit with sudo, the nodes' account must still be able to read the file.
                os.fchown(file_descriptor, path.stat().st_uid, -1)
            file.write(content)
            file.flush()
            os.fsync(file_descriptor)
        os.replace(temporary_path, path)
    except BaseException:
        os.unlink(temporary_path)
        raise
    sync_path(path.parent)
