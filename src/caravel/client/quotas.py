"""Sets and lists quotas."""

from caravel.client.deadline import Deadline
from caravel.client.router import ShardRouter
from caravel.protocol.errors import ClusterUnavailableError
from caravel.protocol.quotas import (
    QUOTA_SHARD_INDEX,
    ListQuotas,
    QuotaInfo,
    SyncQuotas,
    UpdateQuotas,
)


async def update_quotas(router: ShardRouter, update: UpdateQuotas, deadline: Deadline) -> None:
    """Return once every shard has logged `update`."""
    await router.call(QUOTA_SHARD_INDEX, update, None, deadline.remaining_s)
    try:
        await router.call_current_shards(SyncQuotas(), None, deadline.remaining_s)
    except ClusterUnavailableError as error:
        raise ClusterUnavailableError(
            f"the change is saved, and an unavailable shard applies it when it returns: {error}"
        ) from None


async def list_quotas(router: ShardRouter, timeout_s: float) -> list[QuotaInfo]:
    rows: list[QuotaInfo] = await router.call(
        QUOTA_SHARD_INDEX, ListQuotas(), list[QuotaInfo], timeout_s
    )
    return rows
