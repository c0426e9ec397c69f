"""Names a shard, and creates its replicas' directories, without importing the store."""

from pathlib import Path

from caravel.configuration.cluster_file import ClusterConfig
from caravel.raft.directory import initialize_raft_directory
from caravel.store.loopback_marker import record_loopback_marker


def build_shard_identity(config: ClusterConfig, shard_index: int) -> str:
    return f"{config.cluster_id}-{shard_index}"


def initialize_replica(
    config: ClusterConfig, shard_index: int, replica_index: int, directory: Path
) -> None:
    """Create the directory of one replica of a new shard."""
    initialize_raft_directory(directory, build_shard_identity(config, shard_index))
    record_loopback_marker(config, directory)
