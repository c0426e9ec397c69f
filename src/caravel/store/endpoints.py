"""A replica's client, worker and metrics channels."""

import time
from collections.abc import Callable
from functools import partial
from weakref import WeakSet

from caravel.protocol.client_messages import (
    CLIENT_CHANNEL,
    ChangeMember,
    GetReplicaStatus,
    MembershipVersion,
    Redirect,
    ReplicaStatus,
    Request,
    SubmitRun,
    build_wildcard_id,
)
from caravel.protocol.errors import AuthenticationError, CaravelError, ConfigurationError
from caravel.protocol.leader_messages import LEADER_CHANNEL, LeaderMessage
from caravel.protocol.lifetimes import NodeLifetime
from caravel.protocol.limits import MAX_SUBMISSION_SIZE
from caravel.protocol.usage_messages import ListUsage
from caravel.protocol.worker_messages import WORKER_CHANNEL, WorkerToStore
from caravel.raft.background import BackgroundTasks
from caravel.store.change_publisher import ChangePublisher
from caravel.store.health import find_health_problem
from caravel.store.leader.admission import describe_full_disk
from caravel.store.leader.client_gateway import send_error, send_reply
from caravel.store.leader.permissions import require_node
from caravel.store.leader.pool_reports import build_pool_metrics
from caravel.store.pipelines.metrics import collect_run_metrics
from caravel.store.redirects import Redirector
from caravel.store.replica import Replica
from caravel.store_client.standby import get_standby_channel
from caravel.transport.connection import Connection, TrafficCounts
from caravel.transport.credentials import Principal
from caravel.transport.handshake import get_shard_channel
from caravel.transport.listener import Listener
from caravel.transport.metrics import NodeMetrics, serve_metrics

_CLIENT_ROLES = ["node", "admin", "user"]
_Acceptor = Callable[[Connection], None]


class ReplicaEndpoints:
    """Passes traffic to the leader's gateways, or redirects it if this replica does not lead."""

    def __init__(self, replica: Replica, lifetime: NodeLifetime) -> None:
        self._replica = replica
        self._lifetime = lifetime
        self._tasks = BackgroundTasks()
        self._redirector = Redirector(replica.raft)
        self._map_publisher = ChangePublisher(replica.build_shard_map)
        self._version_publisher = ChangePublisher(
            lambda: MembershipVersion(replica.raft.membership.version)
        )
        self._served_connections: WeakSet[Connection] = WeakSet()
        self._worker_traffic = TrafficCounts()
        self._standbys: dict[Connection, _Acceptor] = {}
        replica.on_leadership_gain = self._promote_standbys
        replica.on_leadership_loss = self._redirect_served_connections

    def add_channels(self, listener: Listener) -> None:
        state = self._replica.state
        self._find_health_problem = partial(
            find_health_problem, self._replica, listener.credentials
        )
        listener.is_revoked = lambda principal: state.is_revoked(principal.credential_id)
        # A probe asks which replica is at an address, so its channel names no shard.
        listener.add_channel(CLIENT_CHANNEL, Request, self._accept_probe, _CLIENT_ROLES)
        for name, message_type, accept, roles in (
            (WORKER_CHANNEL, WorkerToStore, self._accept_worker, ["node"]),
            (LEADER_CHANNEL, LeaderMessage, self._accept_peer_leader, ["node"]),
            (CLIENT_CHANNEL, Request, self._accept_client, _CLIENT_ROLES),
        ):
            channel = get_shard_channel(name, self._replica.shard_index)
            listener.add_channel(channel, message_type, accept, roles)
            accept_standby = partial(self._accept_standby, accept)
            listener.add_channel(get_standby_channel(channel), message_type, accept_standby, roles)
        serve_metrics(listener, self._collect_metrics)

    def _accept_worker(self, connection: Connection) -> None:
        if (leader := self._replica.leader) is None:
            self._redirector.redirect_connection(connection)
        else:
            self._served_connections.add(connection)
            connection.traffic = self._worker_traffic
            self._replica.worker_reader.add_connection(connection)
            leader.workers.accept_connection(connection)
            self._publish_version_on_first_message(connection)

    def _publish_version_on_first_message(self, connection: Connection) -> None:
        """Until then `connection` may be a standby, which takes any message for a redirect."""
        handle_message = connection.on_message

        def handle_first_message(message: WorkerToStore) -> None:
            self._version_publisher.add_subscriber(connection)
            self._map_publisher.add_subscriber(connection)
            handle_message(message)

        connection.on_message = handle_first_message

    def _accept_peer_leader(self, connection: Connection) -> None:
        if (leader := self._replica.leader) is None:
            self._redirector.redirect_connection(connection)
        else:
            self._served_connections.add(connection)
            leader.peers.accept_connection(connection)

    def _accept_probe(self, connection: Connection) -> None:
        def handle_request(request: Request) -> None:
            if isinstance(request.body, GetReplicaStatus | ChangeMember):
                self._handle_request(connection, request)
            else:
                connection.close()

        connection.on_message = handle_request

    def _accept_client(self, connection: Connection) -> None:
        connection.set_max_frame_size(MAX_SUBMISSION_SIZE)
        connection.on_message = partial(self._handle_request, connection)
        connection.on_close = partial(self._handle_client_close, connection)

    def _handle_request(self, connection: Connection, request: Request) -> None:
        principal = connection.principal
        if principal.role != "node" and self._replica.state.is_revoked(principal.credential_id):
            connection.close()  # The next handshake reports the revocation.
        elif isinstance(request.body, GetReplicaStatus) and request.body.checks_health:
            self._tasks.start(self._send_checked_status(connection, request.request_id))
        elif isinstance(request.body, GetReplicaStatus):
            send_reply(connection, request.request_id, self._build_status())
        elif isinstance(request.body, ChangeMember):
            self._change_member(connection, request.request_id, request.body)
        elif (leader := self._replica.leader) is None:
            self._redirector.redirect_connection(connection)
        elif self._has_revoked_name(principal):
            message = f"the credentials of user={principal.name!r} are revoked; ask for a new file"
            send_error(connection, request.request_id, AuthenticationError(message))
        elif isinstance(request.body, SubmitRun) and not self._replica.is_added:
            index = self._replica.shard_index
            message = f"shard={index} takes no runs until `caravel shard add --shard {index}`"
            send_error(connection, request.request_id, ConfigurationError(message))
        else:
            self._served_connections.add(connection)
            self._version_publisher.add_subscriber(connection)
            self._map_publisher.add_subscriber(connection)
            leader.clients.handle_request(connection, request)

    def _has_revoked_name(self, principal: Principal) -> bool:
        """Only a leader decides this: a follower may lack the record of a newer credential."""
        users, credential_id = self._replica.state.users, principal.credential_id
        is_unlisted = bool(credential_id) and credential_id not in users
        return is_unlisted and build_wildcard_id(principal.name) in users

    def _change_member(self, connection: Connection, request_id: int, body: ChangeMember) -> None:
        try:
            require_node(connection.principal, "change the replicas of a shard")
            # A replica of another shard may have taken the address of a retired member.
            if body.shard_index == self._replica.shard_index:
                self._replica.raft.request_change(body.change)
                send_reply(connection, request_id, self._build_status())
            else:
                connection.close()
        except CaravelError as error:
            send_error(connection, request_id, error)

    def _accept_standby(self, accept: _Acceptor, connection: Connection) -> None:
        def handle_close() -> None:
            self._standbys.pop(connection, None)

        connection.on_close = handle_close
        self._standbys[connection] = accept
        if self._replica.leader is not None:
            self._promote_standbys()

    def _promote_standbys(self) -> None:
        promotion = Redirect(self._replica.raft.address)
        standbys, self._standbys = self._standbys, {}
        for connection, accept in standbys.items():
            connection.send(promotion)
            self._served_connections.add(connection)
            accept(connection)

    def _handle_client_close(self, connection: Connection) -> None:
        if (leader := self._replica.leader) is not None:
            leader.clients.cancel_watches(connection)

    def _redirect_served_connections(self) -> None:
        for connection in self._served_connections:
            self._redirector.redirect_connection(connection)
        self._served_connections.clear()

    async def _send_checked_status(self, connection: Connection, request_id: int) -> None:
        send_reply(connection, request_id, await self._build_checked_status())

    async def _build_checked_status(self) -> ReplicaStatus:
        problem = await self._find_health_problem()
        status = self._build_status()
        status.is_verified, status.health_problem = problem is None, problem
        return status

    def _build_status(self) -> ReplicaStatus:
        replica = self._replica
        raft, table, leader = replica.raft, replica.state.table, replica.leader
        shard_map = replica.build_shard_map()
        return ReplicaStatus(
            shard_index=replica.shard_index,
            replica_index=replica.replica_index,
            is_leader=raft.is_leader,
            leader_index=raft.leader_index,
            is_verified=False,
            term=raft.term,
            applied_index=raft.applied_index,
            stall_reason=raft.describe_stall(),
            shards=shard_map.shards,
            shard_versions=shard_map.versions,
            worker_count=len(leader.workers.registry.sessions) if leader else 0,
            active_run_count=len(table.runs),
            outstanding_task_count=table.count_outstanding_tasks(),
            committed_task_count=table.committed_task_count,
            is_disk_full=describe_full_disk(replica.directory) is not None,
            membership=raft.membership,
            is_log_verified=raft.is_verified,
            lost_blob_count=replica.blobs.status.lost_blob_count,
            lifetime=self._lifetime,
            current_time=time.time(),
            bucket_conflict=replica.blobs.status.bucket_conflict,
        )

    async def _collect_metrics(self) -> NodeMetrics:
        status, leader = await self._build_checked_status(), self._replica.leader
        values: dict[str, float] = {
            "store_is_leader": int(status.is_leader),
            "store_is_verified": int(status.is_verified),
            "store_lost_blobs": status.lost_blob_count,
            "store_blob_failures_total": self._replica.blobs.status.failure_count,
            "store_term": status.term,
            "store_applied_index": status.applied_index,
            "store_snapshot_index": self._replica.raft.durable_snapshot_index,
            "store_workers": status.worker_count,
            "store_active_runs": status.active_run_count,
            "store_outstanding_tasks": status.outstanding_task_count,
            "store_tasks_committed_total": status.committed_task_count,
            "store_leader_commits_total": self._replica.leader_commit_count,
            "store_leader_rounds_total": self._replica.leader_round_count,
            "store_worker_reads_total": self._worker_traffic.read_count,
            "store_worker_writes_total": self._worker_traffic.write_count,
            "store_worker_messages_received_total": self._worker_traffic.received_message_count,
            "store_worker_messages_sent_total": self._worker_traffic.sent_message_count,
            "store_unwritten_history_bytes": self._replica.state.history.unwritten_size,
            "store_queued_commands": len(leader.batcher.queued_commands) if leader else 0,
            "store_runs_refused_total": leader.admission.refusal_count if leader else 0,
            "store_workers_suspected_total": leader.workers.suspicion_count if leader else 0,
            "store_lineage_copy_bytes_total": (
                leader.workers.lineage_copies.copied_size if leader else 0
            ),
        }
        labelled_values = []
        if leader:
            pools = leader.clients.pools.list_pools()
            labelled_values = build_pool_metrics(pools) + await self._collect_usage_values()
            labelled_values += await collect_run_metrics(
                status.shard_index, self._replica.state.pipelines, leader.schedules.get_time()
            )
        return NodeMetrics(
            values,
            status.health_problem,
            histograms=[self._replica.run_latencies],
            labelled_values=labelled_values,
        )

    async def _collect_usage_values(self) -> list[tuple[dict[str, str], dict[str, float]]]:
        """Count only finished runs, so that no counter decreases."""
        history = self._replica.state.history
        if not history.has_complete_usage:
            return []
        rows, _ = await history.read_usage(ListUsage())
        return [
            (
                {"shard": str(self._replica.shard_index), "user": row.user},
                {
                    "user_runs_total": row.run_count,
                    "user_tasks_total": row.task_count,
                    "user_slot_seconds_total": row.slot_s,
                    "user_wait_seconds_total": row.wait_s,
                    "user_stored_bytes": row.stored_size,
                },
            )
            for row in rows
        ]
