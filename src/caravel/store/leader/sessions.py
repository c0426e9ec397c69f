"""The workers that are connected to the leader."""

import dataclasses
import itertools
import logging
import random
import time
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Iterable

from caravel.protocol.client_messages import WorkerInfo
from caravel.protocol.identifiers import BlobId, RunId, WorkerId, get_worker_host
from caravel.protocol.limits import MAX_REPORTED_BACKLOG_COUNT, MAX_SENT_CODE_BLOB_COUNT
from caravel.protocol.placement import Backlog, Load
from caravel.protocol.plan import Plan, TaskTemplate
from caravel.protocol.resources import Need, Resources
from caravel.protocol.speeds import WorkerSpeed
from caravel.protocol.worker_messages import CodeBlobs, Heartbeat, Register, RequestHeartbeat
from caravel.store.runs.record import RunRecord
from caravel.transport.connection import Connection

logger = logging.getLogger(__name__)

# A worker with tasks sends something more often, so samples leave it out after this silence.
MAX_SAMPLED_SILENCE_TICK_COUNT = 13
MAX_SAMPLED_OVERDUE_TICK_COUNT = 10  # The count of such a worker at the last check before that.
MIN_PROBED_SILENCE_TICK_COUNT = 3
# If this many hosts are late within the interval, others are probably lost too, so all are probed.
MIN_CORRELATED_HOST_COUNT = 3
CORRELATION_INTERVAL_S = 3.0
MAX_SUBGROUP_COUNT = 256  # Per group.
# A worker outside the shard's subset does not report at once that its spare slots are taken.
MAX_BORROWED_LOAD_AGE_S = 0.15


def get_minor_version(python_version: str) -> str:
    return ".".join(python_version.split(".")[:2])


@dataclasses.dataclass(slots=True, eq=False)
class WorkerSession:
    connection: Connection
    registration: Register
    group: "WorkerGroup"
    load: Load  # The last report, and the delegations that it may not include.
    heartbeat: Heartbeat = dataclasses.field(default_factory=lambda: Heartbeat([], 0, 0, 0))
    heartbeat_at: float = 0.0
    silent_tick_count: int = 0
    load_at: float = 0.0
    taskless_tick_count: int = 0  # The start of that silence, in which it owned no task.
    overdue_tick_count: int = 0  # At the last check: the part of it in which a message was due.
    is_available: bool = True  # Connected, and not draining.
    is_suspected: bool = False  # The leader closed the connection, because the worker was silent.
    is_probed: bool = False  # It has not answered a `RequestHeartbeat` or a `ListOutputs`.
    unprobed_tick_count: int = 0  # Its silence at that request.
    local_failure_count: int = 0  # See `WorkerInfo`.
    local_failure_text: str | None = None
    speed: WorkerSpeed | None = None  # Likewise.
    run_ids: set[RunId] = dataclasses.field(default_factory=set)  # Those that it may take part in.
    known_blob_ids: set[BlobId | None] = dataclasses.field(default_factory=set)
    # The tasks whose claims have no result yet: those that it delegated, and those sent to it.
    delegated_counts: Counter[RunId] = dataclasses.field(default_factory=Counter)
    incoming: Backlog = dataclasses.field(default_factory=lambda: Backlog(0.0, 0, 0.0))

    def record_local_failure(self, error_text: str) -> None:
        self.local_failure_count += 1
        self.local_failure_text = error_text
        if self.local_failure_count > 2 and self.local_failure_count.bit_count() == 1:
            logger.warning(
                "worker_id=%s has failed task_count=%d tasks that then succeeded on other workers",
                self.registration.worker_id,
                self.local_failure_count,
            )

    def mark_probed(self) -> None:
        if not self.is_probed:
            self.is_probed, self.unprobed_tick_count = True, self.silent_tick_count

    def is_idle(self) -> bool:
        return self.load.is_idle()

    def meets_need(self, need: Need) -> bool:
        registration, load = self.registration, self.load
        return need.pool == registration.pool and need.fits_capacity(
            load.slot_count, load.memory_limit, registration.resources
        )

    def set_load(self, load: Load) -> None:
        group, was_in_subset = self.group, self.load.is_in_subset
        self.load, self.load_at = load, time.monotonic()
        if self.incoming.slot_count:
            self._extend_load(self.incoming)
        if self.is_available:
            if load.is_in_subset != was_in_subset:
                group.invalidate_subset()
            group.remove_spare_session(self)
            if load.has_spare_slots(1):
                group.select_spare_sessions(load)[self] = None

    def add_incoming_backlog(self, backlog: Backlog) -> None:
        if self.is_idle():  # It had no reason to send anything, unless it holds outputs.
            self.silent_tick_count = min(self.silent_tick_count, self.overdue_tick_count)
            self.taskless_tick_count = 0
        self.incoming.urgency_key = backlog.urgency_key
        self.incoming.slot_count += backlog.slot_count
        self.incoming.work_s += backlog.work_s
        self._extend_load(backlog)
        if not self.load.has_spare_slots(1):
            self.group.remove_spare_session(self)

    def add_resource_backlog(self, resources: Resources, backlog: Backlog) -> None:
        """Count delegated tasks with `resources` until the worker's next report."""
        backlogs = self.load.resource_backlogs = self.load.resource_backlogs or {}
        for name, count in resources:
            items = backlogs.setdefault(name, [])
            if len(items) < 2 * MAX_REPORTED_BACKLOG_COUNT:
                items.append(Backlog(backlog.urgency_key, 0, 0.0))
            items[-1].slot_count += count * backlog.slot_count
            items[-1].work_s += count * backlog.work_s

    def remove_incoming_backlog(self, backlog: Backlog) -> None:
        self.incoming.slot_count -= backlog.slot_count
        self.incoming.work_s -= backlog.work_s

    def _extend_load(self, backlog: Backlog) -> None:
        backlogs = self.load.backlogs
        if len(backlogs) < 2 * MAX_REPORTED_BACKLOG_COUNT:
            backlogs.append(Backlog(backlog.urgency_key, 0, 0.0))
        backlogs[-1].slot_count += backlog.slot_count
        backlogs[-1].work_s += backlog.work_s

    def list_peer_loads(self, peers: Iterable["WorkerSession"]) -> list[Load]:
        """Omit overdue workers. One that owns no task of this shard has no reason to report."""
        loads, now = [], time.monotonic()
        for peer in dict.fromkeys(peers):
            if (
                peer is not self
                and not peer.is_probed
                and (
                    peer.silent_tick_count < MAX_SAMPLED_SILENCE_TICK_COUNT
                    or peer.overdue_tick_count < MAX_SAMPLED_OVERDUE_TICK_COUNT
                )
            ):
                peer.load.age_s = now - peer.load_at
                loads.append(peer.load)
        return loads

    def send_code(self, template: TaskTemplate, inline_blobs: dict[BlobId, bytes]) -> None:
        """Send the inline code that is new to the worker, which reads any other code itself."""
        if len(self.known_blob_ids) >= MAX_SENT_CODE_BLOB_COUNT:
            self.known_blob_ids.clear()
        blobs = {}
        for blob_id in (template.function_blob_id, template.environment_blob_id):
            if blob_id not in self.known_blob_ids and blob_id in inline_blobs:
                blobs[blob_id] = inline_blobs[blob_id]
            self.known_blob_ids.add(blob_id)
        if blobs:
            self.connection.send(CodeBlobs(blobs))

    def build_info(self) -> WorkerInfo:
        registration, heartbeat = self.registration, self.heartbeat
        return WorkerInfo(
            id=registration.worker_id,
            name=registration.name,
            slot_count=registration.slot_count,
            busy_slot_count=heartbeat.busy_slot_count,
            queued_task_count=heartbeat.queued_task_count,
            memory_size=heartbeat.memory_size,
            is_draining=heartbeat.is_draining,
            reported_at=self.heartbeat_at,
            pool=registration.pool,
            memory_limit=registration.memory_limit,
            local_failure_count=self.local_failure_count,
            local_failure_text=self.local_failure_text,
            speed=self.speed,
            resources=registration.resources,
            busy_resources=heartbeat.busy_resources,
        )


def _take_random_slice(sessions: list[WorkerSession], count: int) -> list[WorkerSession]:
    start = int(random.random() * len(sessions))
    sample = sessions[start : start + count]
    return sample + sessions[: min(count - len(sample), start)]


class WorkerGroup:
    """The available workers of one pool and one Python version, or those with one need."""

    def __init__(self) -> None:
        self.sessions: list[WorkerSession] = []  # In random order, so that a slice is a sample.
        self.slot_count = 0
        self._subset: list[WorkerSession] | None = None  # Caches those with `Load.is_in_subset`.
        # Those whose last report has a spare slot, with the newest report last. Each is in one.
        self.spare_sessions = OrderedDict[WorkerSession, None]()
        self.slow_spare_sessions = OrderedDict[WorkerSession, None]()
        self._borrowable_sessions = OrderedDict[WorkerSession, None]()  # Outside the subset.
        # (slot_count, memory_limit, resources) of every worker that has connected to this leader.
        self.known_capacities: set[tuple[int, int, Resources]] = set()
        self._subgroups: dict[Need, WorkerGroup] = {}  # They have no spare sessions.
        self._sessions_by_resource = defaultdict[str, dict[WorkerSession, None]](dict)

    def add_session(self, session: WorkerSession) -> None:
        self.sessions.insert(random.randint(0, len(self.sessions)), session)
        self.invalidate_subset()
        self.slot_count += session.registration.slot_count
        for name, _ in session.registration.resources:
            self._sessions_by_resource[name][session] = None
        for need, subgroup in self._subgroups.items():
            if session.meets_need(need):
                subgroup.add_session(session)

    def remove_session(self, session: WorkerSession) -> None:
        self.sessions.remove(session)
        self.invalidate_subset()
        self.remove_spare_session(session)
        self.slot_count -= session.registration.slot_count
        for name, _ in session.registration.resources:
            del self._sessions_by_resource[name][session]
        for need, subgroup in self._subgroups.items():
            if session.meets_need(need):
                subgroup.remove_session(session)

    def invalidate_subset(self) -> None:
        self._subset = None
        for subgroup in self._subgroups.values():
            subgroup.invalidate_subset()

    def _get_subset(self) -> list[WorkerSession]:
        if self._subset is None:
            self._subset = [session for session in self.sessions if session.load.is_in_subset]
        return self._subset

    def select_spare_sessions(self, load: Load) -> OrderedDict[WorkerSession, None]:
        if load.is_slow:
            return self.slow_spare_sessions
        return self.spare_sessions if load.is_in_subset else self._borrowable_sessions

    def remove_spare_session(self, session: WorkerSession) -> None:
        for sessions in self.spare_sessions, self.slow_spare_sessions, self._borrowable_sessions:
            sessions.pop(session, None)

    def count_similar_sessions(self, session: WorkerSession) -> int:
        """Return `Ownership.worker_count`."""
        peers = [self._sessions_by_resource[name] for name, _ in session.registration.resources]
        return min(map(len, peers), default=len(self.sessions))

    def find_subgroup(self, need: Need) -> "WorkerGroup":
        """Return the workers that meet `need`, whose pool is this group's.

        Only a need's first use examines workers: those with its rarest resource, or else all.
        """
        if not (need.resources or need.cpu_count > 1 or need.memory_size):
            return self
        if (subgroup := self._subgroups.get(need)) is None:
            if len(self._subgroups) >= MAX_SUBGROUP_COUNT:
                del self._subgroups[next(iter(self._subgroups))]
            subgroup = self._subgroups[need] = WorkerGroup()
            indexes = [self._sessions_by_resource.get(name, {}) for name, _ in need.resources]
            for session in min(indexes, key=len) if indexes else self.sessions:
                if session.meets_need(need):
                    subgroup.add_session(session)
        return subgroup

    def sample_fast_sessions(self, count: int, min_count: int | None = None) -> list[WorkerSession]:
        """Return a sample of up to `count` workers of the subset, less the slow ones.

        If the subset has fewer than `min_count`, by default `count`, the rest is borrowed.
        """
        sample = _take_random_slice(self._get_subset(), count)
        missing_count = (count if min_count is None else min_count) - len(sample)
        if missing_count > 0 and (outside_count := len(self.sessions) - len(sample)):
            others = self.sample_sessions(-(-missing_count * len(self.sessions) // outside_count))
            sample = list(dict.fromkeys(sample + others))
        return [session for session in sample if not session.load.is_slow]

    def sample_sessions(self, count: int) -> list[WorkerSession]:
        return _take_random_slice(self.sessions, count)

    def list_spare_sessions(self, count: int) -> list[WorkerSession]:
        """Return those that have most recently reported a spare slot, and may still have it."""
        sessions = list(itertools.islice(reversed(self.spare_sessions), count))
        min_time = time.monotonic() - MAX_BORROWED_LOAD_AGE_S
        if others := [x for x in self.list_borrowable_sessions(count) if x.load_at >= min_time]:
            return sorted(sessions + others, key=lambda session: -session.load_at)[:count]
        return sessions

    def list_borrowable_sessions(self, count: int) -> list[WorkerSession]:
        """Return workers outside the subset whose last report, of any age, has a spare slot."""
        return list(itertools.islice(reversed(self._borrowable_sessions), count))

    def mark_sampled(self, session: WorkerSession) -> None:
        """Keep the next samples from having the same slot. An idle worker sends no new report."""
        sessions = self.select_spare_sessions(session.load)
        if session in sessions and not session.load.is_slow:
            if session.is_idle():
                sessions.move_to_end(session, last=False)
            else:
                del sessions[session]

    def choose_session(self) -> WorkerSession:
        """Of two random workers, prefer one that is not slow, then the more recently heard."""
        sessions = random.choices(self._get_subset() or self.sessions, k=2)
        sessions = [session for session in sessions if not session.is_probed] or (
            [item for item in self.sample_sessions(len(self.sessions)) if not item.is_probed][:2]
            or sessions
        )
        return min(sessions, key=lambda item: (item.load.is_slow, item.silent_tick_count))


class WorkerRegistry:
    def __init__(self) -> None:
        self.sessions: dict[WorkerId, WorkerSession] = {}
        # By pool, then by Python version: pickled code loads under one version only.
        self.groups: defaultdict[str, defaultdict[str, WorkerGroup]] = defaultdict(
            lambda: defaultdict(WorkerGroup)
        )
        self.python_versions: Counter[str] = Counter()
        self._late_times: dict[str, float] = {}  # By host.
        self._next_full_probe_time = 0.0
        self.previous_worker_count = 0  # Of the previous leader, until its workers have returned.

    def find_group(self, pool: str, plan: Plan) -> WorkerGroup:
        """Return the workers that may run the tasks of `plan`."""
        groups: dict[str, WorkerGroup] = self.groups.get(pool) or {}
        if (version := plan.python_version) is None and groups:
            return max(groups.values(), key=lambda group: group.slot_count)
        return groups.get(version or "") or WorkerGroup()

    def find_capable_group(self, need: Need, plan: Plan) -> WorkerGroup:
        return self.find_group(need.pool, plan).find_subgroup(need)

    def list_capable_sessions(
        self, need: Need, worker_ids: Iterable[WorkerId | None]
    ) -> list[WorkerSession]:
        sessions = (self.sessions.get(item) for item in dict.fromkeys(worker_ids) if item)
        return [item for item in sessions if item and item.is_available and item.meets_need(need)]

    def list_available_peers(
        self, session: WorkerSession, worker_ids: list[WorkerId]
    ) -> list[WorkerSession]:
        """Return those of `worker_ids` that may take the tasks of `session`."""
        peers = filter(None, map(self.sessions.get, dict.fromkeys(worker_ids)))
        return [peer for peer in peers if peer.group is session.group and peer.is_available]

    def probe_hosts(self, worker_ids: Iterable[WorkerId]) -> None:
        """Probe the quiet workers on the hosts of `worker_ids`. An idle one owes no message."""
        if not (hosts := set(map(get_worker_host, worker_ids))):
            return
        is_correlated = self._record_late_hosts(hosts)
        for worker_id, session in self.sessions.items():
            if (
                session.silent_tick_count >= MIN_PROBED_SILENCE_TICK_COUNT
                and not session.is_probed
                and (is_correlated or get_worker_host(worker_id) in hosts)
            ):
                session.mark_probed()
                session.connection.send(RequestHeartbeat())

    def _record_late_hosts(self, hosts: set[str]) -> bool:
        """Return whether all hosts are due for a probe."""
        now = time.monotonic()
        times = {x: at for x, at in self._late_times.items() if now < at + CORRELATION_INTERVAL_S}
        self._late_times = times | dict.fromkeys(hosts, now)
        if len(self._late_times) < MIN_CORRELATED_HOST_COUNT or now < self._next_full_probe_time:
            return False
        self._next_full_probe_time = now + CORRELATION_INTERVAL_S
        return True

    def count_pool_slots(self, record: RunRecord) -> int:
        slot_count = self.find_group(record.header.pool, record.plan).slot_count
        if self.previous_worker_count > len(self.sessions) > 0:
            slot_count = slot_count * self.previous_worker_count // len(self.sessions)
        return max(slot_count, 1)

    def add_session(self, connection: Connection, registration: Register) -> WorkerSession:
        worker_id, slot_count = registration.worker_id, registration.slot_count
        group = self.groups[registration.pool][registration.python_version]
        load = Load(worker_id, slot_count, registration.memory_limit, [0.0] * slot_count)
        session = self.sessions[worker_id] = WorkerSession(connection, registration, group, load)
        group.add_session(session)
        group.known_capacities.add((slot_count, registration.memory_limit, registration.resources))
        self.python_versions[registration.python_version] += 1
        return session

    def remove_session(self, worker_id: WorkerId) -> WorkerSession:
        self.mark_unavailable(worker_id)
        session = self.sessions.pop(worker_id)
        self.python_versions -= Counter([session.registration.python_version])
        return session

    def mark_unavailable(self, worker_id: WorkerId) -> None:
        session = self.sessions[worker_id]
        if session.is_available:
            session.is_available = False
            session.group.remove_session(session)
