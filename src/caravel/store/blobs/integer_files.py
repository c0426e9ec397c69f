"""Files that hold one integer and its checksum."""

from pathlib import Path

from caravel.configuration.private_files import write_private_file
from caravel.protocol.identifiers import DIGEST_SIZE, compute_digest


def save_integer(path: Path, value: int) -> None:
    data = value.to_bytes(8)
    write_private_file(path, compute_digest(data) + data)


def load_integer(path: Path) -> int:
    """Return 0 for a missing or damaged file."""
    content = path.read_bytes() if path.exists() else b""
    digest, data = content[:DIGEST_SIZE], content[DIGEST_SIZE:]
    return int.from_bytes(data) if digest == compute_digest(data) else 0
