"""The losses, restarts and membership changes of nodes, merged from three sources.

A restarted node reports its earlier exits, and a leader its disconnected workers. Both cover the
time before the dashboard started. Comparing consecutive samples finds the rest.
"""

import heapq
from collections.abc import Iterable

import msgspec

from caravel.cluster.inspection import ReplicaReport
from caravel.cluster.layout import get_replica_name
from caravel.protocol.client_messages import WorkerDisconnect, WorkerInfo
from caravel.protocol.lifetimes import NodeLifetime
from caravel.protocol.membership import Membership

MAX_EVENT_COUNT = 500
# After an election, live workers are missing from the list until they have reconnected.
MIN_WORKER_ABSENCE_S = 5.0


class NodeEvent(msgspec.Struct):
    time: float
    node: str
    kind: str
    detail: str = ""


class EventLog:
    def __init__(self) -> None:
        # By node, kind and (for a process) start time, on which all sources agree.
        self._events: dict[tuple[str, str, float], NodeEvent] = {}
        # By worker name and start time: the time since which it has not been listed, if any.
        self._absence_times: dict[tuple[str, float], float | None] = {}
        self._start_times: dict[str, float] = {}
        self._replica_states: dict[str, str] = {}
        self._leader_names: dict[int, str] = {}
        self._memberships: dict[int, Membership] = {}

    def collect_newest_events(self) -> list[NodeEvent]:
        """Return the newest events first, and discard those beyond `MAX_EVENT_COUNT`."""
        items = heapq.nlargest(MAX_EVENT_COUNT, self._events.items(), key=lambda item: item[1].time)
        self._events = dict(items)
        return list(self._events.values())

    def record_workers(
        self, now: float, workers: Iterable[WorkerInfo], disconnects: Iterable[WorkerDisconnect]
    ) -> None:
        listed_workers = {(worker.name, worker.lifetime.started_at): worker for worker in workers}
        for item in disconnects:
            self._absence_times.pop((item.name, item.started_at), None)
            kind = "drained" if item.was_draining else "lost"
            event = NodeEvent(item.disconnected_at, item.name, kind, item.describe_cause())
            if (item.name, "drained", item.started_at) not in self._events:
                self._add_event(event, item.started_at)
            if item.was_draining:  # Not every shard learns of a drain.
                self._events.pop((item.name, "lost", item.started_at), None)
        for (name, started_at), worker in listed_workers.items():
            self._absence_times[name, started_at] = None
            self._record_lifetime(name, worker.lifetime)
            if (name, "lost", started_at) in self._events:
                self._add_event(NodeEvent(now, name, "reconnected"), started_at)
        for name, started_at in self._absence_times.keys() - listed_workers.keys():
            absent_since = self._absence_times.pop((name, started_at)) or now
            if now - absent_since < MIN_WORKER_ABSENCE_S:
                self._absence_times[name, started_at] = absent_since
            else:
                self._add_event(
                    NodeEvent(absent_since, name, "lost", "no longer registered"), started_at
                )

    def record_replica(self, now: float, replica: ReplicaReport) -> None:
        name, state = replica.name, "healthy" if replica.is_verified else replica.describe_state()
        if self._replica_states.get(name, "healthy") != state:
            self._add_event(NodeEvent(now, name, state, replica.describe_problem() or ""), now)
        self._replica_states[name] = state
        if replica.status is not None:
            self._record_lifetime(name, replica.status.lifetime)

    def record_leader(self, now: float, leader: ReplicaReport) -> None:
        assert leader.status is not None
        shard_index, membership = leader.shard_index, leader.status.membership
        if self._leader_names.get(shard_index, leader.name) != leader.name:
            self._add_event(
                NodeEvent(now, leader.name, "elected", f"term {leader.status.term}"), now
            )
        previous = self._memberships.get(shard_index, membership)
        for member in {*previous.members} ^ {*membership.members}:
            current = membership.find_member(member.member_id)
            role = current.role.name.lower() if current else "removed"
            name = get_replica_name(shard_index, member.replica_index)
            detail = f"{(current or member).address}: {role}"
            self._events[name, detail, now] = NodeEvent(now, name, "membership", detail)
        self._leader_names[shard_index], self._memberships[shard_index] = leader.name, membership

    def _record_lifetime(self, name: str, lifetime: NodeLifetime) -> None:
        started_at, restart_count = lifetime.started_at, lifetime.restart_count
        if self._start_times.setdefault(name, started_at) < started_at and not restart_count:
            self._add_event(
                NodeEvent(started_at, name, "restarted", "by a new command"), started_at
            )
        for item in reversed(lifetime.exits):
            self._add_event(
                NodeEvent(started_at, name, "restarted", f"restart {restart_count}"), started_at
            )
            # Only this source knows the cause, so it replaces the event of another.
            event = NodeEvent(item.exited_at, name, "lost", item.describe_cause())
            self._events[name, event.kind, item.started_at] = event
            started_at, restart_count = item.started_at, restart_count - 1

    def _add_event(self, event: NodeEvent, started_at: float) -> None:
        self._events.setdefault((event.node, event.kind, started_at), event)
