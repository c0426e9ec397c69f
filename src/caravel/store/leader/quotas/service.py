"""Serves the requests about quotas, and keeps this shard's table equal to that of shard 0."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable

from caravel.protocol.errors import CaravelError, InvalidArgumentError
from caravel.protocol.quotas import (
    MAX_QUOTA_ENTRY_COUNT,
    QUOTA_SHARD_INDEX,
    ListQuotas,
    QuotaInfo,
    QuotaReport,
    ReadQuotas,
    SyncQuotas,
    UpdateQuotas,
    parse_quota,
    parse_quota_name,
)
from caravel.protocol.resources import DEFAULT_POOL
from caravel.raft.node import RaftNode
from caravel.store.leader.batcher import CommandBatcher
from caravel.store.leader.peer_leaders import PeerLeaders
from caravel.store.leader.permissions import require_admin
from caravel.store.leader.quotas.claims import ClaimExchange
from caravel.store.leader.quotas.enforcer import QuotaEnforcer
from caravel.store.leader.worker_gateway import WorkerGateway
from caravel.store.state import ShardState
from caravel.transport.credentials import Principal

MAX_LOGGED_QUOTA_COUNT = 100  # Per log entry.


class QuotaService:
    def __init__(
        self,
        shard_index: int,
        state: ShardState,
        raft: RaftNode,
        batcher: CommandBatcher,
        workers: WorkerGateway,
        peers: PeerLeaders,
        count_shards: Callable[[], int],
    ) -> None:
        claims = ClaimExchange(shard_index, count_shards, peers.send_message)
        self.enforcer = QuotaEnforcer(state, workers, claims, self._call_later)
        self.count_peer_claims = claims.count_peer_claims
        self._is_source = shard_index == QUOTA_SHARD_INDEX
        self._state = state
        self._raft = raft
        self._batcher = batcher
        self._registry = workers.registry
        self._peers = peers
        self._sync_lock = asyncio.Lock()  # An earlier read must not overwrite a later one.
        self._sync_task: asyncio.Task[None] | None = None
        self._timer: asyncio.TimerHandle | None = None

    def close(self) -> None:
        for item in (self._sync_task, self._timer):
            if item:
                item.cancel()

    def _call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        self._timer = asyncio.get_running_loop().call_later(delay_s, callback)

    def handle_report(self, report: QuotaReport) -> None:
        """A shard that was added, restored or unavailable finds here that its table differs."""
        self.enforcer.handle_report(report)
        if (
            report.shard_index == QUOTA_SHARD_INDEX
            and report.table_digest != self._state.quotas.digest
            and (self._sync_task is None or self._sync_task.done())
        ):
            self._sync_task = asyncio.create_task(self._try_sync_table())

    async def execute_request(
        self, principal: Principal, body: UpdateQuotas | ReadQuotas | SyncQuotas | ListQuotas
    ) -> UpdateQuotas | list[QuotaInfo] | None:
        if not isinstance(body, ListQuotas):
            require_admin(principal, "manage quotas and teams")
        match body:
            case UpdateQuotas():
                await self._batcher.execute_operation(self._validate_update(body))
            case SyncQuotas() if not self._is_source:
                await self._sync_table()
            case ReadQuotas():
                await self._raft.confirm_read()
                return self._state.quotas.export_content()
            case ListQuotas():
                await self._raft.confirm_read()
                return self._list_quotas(principal)
        return None

    def _validate_update(self, update: UpdateQuotas) -> UpdateQuotas:
        if not self._is_source:
            raise InvalidArgumentError(f"only shard={QUOTA_SHARD_INDEX} accepts changes of quotas")
        table = self._state.quotas
        quotas = [parse_quota(item.name, item.max_slots, item.pools) for item in update.quotas]
        for user, team in update.teams.items():
            parse_quota_name(user)
            parse_quota_name(team or user, "team")
        existing_pools = {DEFAULT_POOL, *self._state.pool_capacities, *self._registry.groups}
        for quota in quotas:
            if unknown_pools := sorted(set(quota.pools or ()) - existing_pools):
                raise InvalidArgumentError(
                    f"pools has {unknown_pools}, to which no worker has ever connected. The "
                    f"existing pools are {sorted(existing_pools)}; correct the name, or first "
                    f"start a worker with `caravel worker --pool {unknown_pools[0]}`"
                )
        names = {*table.quotas, *(item.name for item in quotas if item.max_slots or item.pools)}
        users = {*table.teams, *(user for user, team in update.teams.items() if team)}
        if (entry_count := max(len(names), len(users))) > MAX_QUOTA_ENTRY_COUNT:
            raise InvalidArgumentError(
                f"the quotas or the team members would have {entry_count=}, over "
                f"{MAX_QUOTA_ENTRY_COUNT}; remove some first"
            )
        return UpdateQuotas(quotas, update.teams)

    def _list_quotas(self, principal: Principal) -> list[QuotaInfo]:
        table, members = self._state.quotas, defaultdict[str, list[str]](list)
        for user, team in sorted(table.teams.items()):
            members[team].append(user)
        is_admin = principal.role != "user"
        quotas = table.quotas.values() if is_admin else table.find_quotas(principal.name)
        return [
            QuotaInfo(
                quota.name,
                quota.max_slots,
                quota.pools,
                members[quota.name],
                self.enforcer.count_used_slots(quota.name) if quota.max_slots else None,
            )
            for quota in sorted(quotas, key=lambda quota: quota.name)
        ]

    async def _try_sync_table(self) -> None:
        with contextlib.suppress(CaravelError):  # The next report of shard 0 repeats it.
            await self._sync_table()

    async def _sync_table(self) -> None:
        async with self._sync_lock:
            content = await self._peers.call_shard(QUOTA_SHARD_INDEX, ReadQuotas(), UpdateQuotas)
            await self._raft.confirm_read()
            update = self._state.quotas.compute_difference(content)
            while update.quotas or update.teams:
                part = UpdateQuotas(update.quotas[:MAX_LOGGED_QUOTA_COUNT], update.teams)
                await self._batcher.execute_operation(part)
                update = UpdateQuotas(update.quotas[MAX_LOGGED_QUOTA_COUNT:])
