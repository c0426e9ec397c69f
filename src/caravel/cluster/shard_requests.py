"""Blocking requests to shard leaders."""

from typing import Any

from caravel.cluster.inspection import merge_shard_map, run_coroutine
from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol.client_messages import GetReplicaStatus, ReplicaStatus, RequestBody
from caravel.protocol.errors import AuthenticationError, ClusterUnavailableError
from caravel.store_client.connection import ShardConnection

_REQUEST_TIMEOUT_S = 10.0


def call_shard(
    config: ClusterConfig, shard_index: int, body: RequestBody, result_type: Any = None
) -> Any:
    """Send one request to the leader of `shard_index` and return its reply."""

    async def send_request() -> Any:
        min_version = config.get_min_membership_version(shard_index)
        addresses = config.shards[shard_index]
        connection = ShardConnection(addresses, config.credentials, min_version, shard_index)
        try:
            return await connection.call(body, result_type, _REQUEST_TIMEOUT_S)
        finally:
            connection.close()

    return run_coroutine(send_request())


def call_every_shard(
    config: ClusterConfig, *bodies: RequestBody, revokes_caller: bool = False
) -> None:
    """Apply the idempotent `bodies` on each added shard that answers, and raise if one does not.

    With `revokes_caller`, the last body revokes the credential of `config`. Shard 0 is then left
    out, since a repetition needs it, and a shard that refuses the credential has been changed.
    """
    unavailable_indices = []
    for shard_index in range(int(revokes_caller), len(config.build_shard_map().shards)):
        try:
            for body in bodies:
                call_shard(config, shard_index, body)
        except ClusterUnavailableError:
            unavailable_indices.append(shard_index)
        except AuthenticationError:
            if not revokes_caller:
                raise
    if unavailable_indices:
        raise ClusterUnavailableError(
            f"shards {unavailable_indices} did not confirm the change; check them with "
            "`caravel shard status`, then repeat this command"
        )


def refresh_shard_map(config: ClusterConfig) -> ClusterConfig:
    """Return `config` with the addresses that shard 0 has, which may be newer than the file's."""
    published = call_shard(config, 0, GetReplicaStatus(), ReplicaStatus).get_shard_map()
    return merge_shard_map(config, published)
