"""Names of the nodes and files in a cluster directory."""

from pathlib import Path

WORKERS_DIRECTORY_NAME = "workers"
_PACKAGE_CACHE_DIRECTORY_NAME = "package-cache"


def get_replica_name(shard_index: int, replica_index: int) -> str:
    return f"store-{shard_index}-{replica_index}"


def list_replica_directories(directory: Path) -> list[Path]:
    return sorted(directory.glob("store-[0-9]*-[0-9]"))


def get_package_cache_directory(directory: Path) -> Path:
    return (directory / _PACKAGE_CACHE_DIRECTORY_NAME).resolve()


def get_log_file(directory: Path, name: str) -> Path:
    return directory / "logs" / f"{name}.log"
