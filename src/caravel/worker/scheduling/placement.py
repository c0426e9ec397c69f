"""Applies the policy to tasks that have become ready, and delegates those that go to peers."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from caravel.protocol.identifiers import WorkerId, get_cpu_type
from caravel.protocol.placement import (
    URGENCY_MARGIN,
    Backlog,
    Load,
    TaskHandle,
    TaskProfile,
    is_mostly_idle,
    list_task_epochs,
)
from caravel.protocol.read_sizes import get_read_inputs
from caravel.protocol.resource_loads import project_load
from caravel.protocol.resources import Need
from caravel.protocol.suspensions import project_suspensions
from caravel.protocol.tasks import TaskSpec, summarize_inputs
from caravel.protocol.transfer_limits import MAX_INPUT_COPY_SIZE, MIN_WIDE_DELEGATION_COUNT
from caravel.protocol.worker_messages import (
    CollectInputs,
    CommandResult,
    Delegate,
    Delegation,
    JoinOpened,
    Offer,
)
from caravel.worker.scheduling.assignment import (
    MIN_SUBTREE_TASKS_PER_SLOT,
    assign_handles,
    defragment_handles,
)
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.loads import measure_load
from caravel.worker.scheduling.policy import (
    Candidate,
    CostModel,
    build_cost_model,
    is_expedited,
)
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.suspension_policy import merge_requests
from caravel.worker.scheduling.tasks import (
    ABSENT,
    FETCHING,
    RUNNABLE,
    RUNNING,
    STALLED,
    WAITING_STATES,
    LocalRun,
    LocalTask,
)

MAX_IDLE_COMMIT_LATENCY_S = 0.02


class Placer:
    """Each decision uses the sample of loads that arrived with its cause."""

    def __init__(self, state: WorkerState, host: SchedulerHost, runner: Runner) -> None:
        self.delegation_count = 0
        self.on_task_added: Callable[[LocalTask], None] | None = None
        self._state = state
        self._host = host
        self._runner = runner

    def place_result(self, result: CommandResult) -> None:
        """Place the tasks that a commit of this worker made ready."""
        if result.summary is None:
            return
        state = self._state
        run = state.update_run(result.summary)
        specs = result.specs
        if result.loads and (new_specs := [spec for spec in specs if self._must_place(run, spec)]):
            urgency_key = run.urgency_key
            if all(map(is_expedited, new_specs)):  # They do not wait for their own run's backlogs.
                urgency_key -= 2 * URGENCY_MARGIN
            profiles = [build_profile(run, spec, spec.group.home) for spec in new_specs]
            owner = self._build_owner(run, urgency_key, profiles)
            peers = self.list_candidates(
                run, project_loads(result.loads, run, profiles), urgency_key
            )
            moved_indices = self.place_specs(run, new_specs, profiles, peers, owner)
            specs = [spec for spec in specs if spec.task_index not in moved_indices]
        if result.loads:
            specs = [spec for spec in specs if spec.task_index not in run.tasks]
        self._add_tasks(run, specs, is_pinned=False)

    def choose_collector(self, message: JoinOpened) -> None:
        """Give a join, whose first input this worker has committed, the home that collects them."""
        run, profile = self._state.update_run(message.summary), message.profile
        owner = self._build_owner(run, run.urgency_key, [profile])
        cost_model = self.build_cost_model(run)
        candidates = [owner, *self.list_candidates(run, message.loads, run.urgency_key)]
        collector = min(
            [candidate for candidate in candidates if candidate and candidate.can_run(profile)],
            key=lambda candidate: candidate.estimate_collection_s(
                profile,
                message.input_count,
                candidate.load.worker_id in message.recent_collectors,
                cost_model,
            ),
            default=None,
        )
        if collector:
            worker_id = collector.load.worker_id
            size = sum([item.size for item in profile.inputs if item.holder != worker_id])
            choice = CollectInputs(run.run_id, message.task_index, worker_id, size)
            self._host.send_to_store(run.shard_index, choice)

    def accept_delegation(self, result: CommandResult) -> None:
        """Queue the tasks that a worker, possibly this one, has placed here."""
        if result.summary is not None:
            self._add_tasks(self._state.update_run(result.summary), result.specs, result.is_pinned)

    def place_offer(self, offer: Offer) -> None:
        run, profiles = self._state.update_run(offer.summary), offer.profiles
        # A repeated commit also lists tasks held here. A peer that got one would repeat it.
        handles = [handle for handle in offer.handles if handle.task_index not in run.tasks]
        owner = self._build_owner(run, run.urgency_key, profiles, offer.need)
        is_pool_idle = is_mostly_idle(offer.loads)
        cost_model = self.build_cost_model(run, is_pool_idle)
        is_pinned = offer.is_pinned or any(profile.has_connected_holder for profile in profiles)
        if owner and is_pinned:
            movable_handles = []
            for handle in handles:
                profile = profiles[handle.profile_index]
                # Such restores run on their reporter, where no partition can hide the result.
                is_kept = (
                    profile.has_connected_holder and len(owner.handles) < self._state.slot_count
                )
                if (is_kept or offer.is_pinned) and owner.can_hold(profile):
                    owner.add_handles([handle], profile, cost_model)
                else:
                    movable_handles.append(handle)
            handles = movable_handles
        loads = project_loads(offer.loads, run, profiles)
        candidates = self.list_candidates(run, loads, run.urgency_key) + ([owner] if owner else [])
        self._exclude_other_cpu_types(profiles, candidates)
        recipients: dict[Candidate, None] = {}  # Those with handles that have not been sent.
        part_size = MIN_WIDE_DELEGATION_COUNT

        def send_full_part(candidate: Candidate, remaining_count: int) -> None:
            """The leader logs these claims while this worker places the remaining handles."""
            nonlocal part_size
            recipients[candidate] = None
            # A narrow last part would have neither relays nor input copies.
            is_rest_wide = remaining_count >= MIN_WIDE_DELEGATION_COUNT * candidate.load.slot_count
            if len(recipients) == part_size and is_rest_wide:
                self._send_delegations(run, list(recipients), is_pinned)
                for item in recipients:
                    item.handles, item.group_indices = [], []
                    item.backlog = Backlog(run.urgency_key, 0, 0.0)
                recipients.clear()
                part_size *= 2

        on_assignment = send_full_part if is_pool_idle else None
        handles = assign_handles(handles, profiles, candidates, owner, cost_model, on_assignment)
        if handles:  # A worker that has failed a task may be the only one left.
            for profile in profiles:
                profile.excluded_worker_ids = ()
            assign_handles(handles, profiles, candidates, owner, cost_model)
        self._send_delegations(run, candidates, is_pinned)

    def remove_task(self, task: LocalTask) -> None:
        """Forget a waiting task that another worker owns, or is about to own."""
        if task.state in (FETCHING, STALLED, RUNNABLE):
            self._runner.release_inputs(task.spec)
        elif task.state is RUNNING:
            self._runner.cancel_start(task.spec)
        self._state.set_task_state(task, ABSENT)

    def _add_tasks(self, run: LocalRun, specs: list[TaskSpec], is_pinned: bool) -> None:
        # A task that is dropped here stays on record as this worker's, so a heartbeat finds it.
        state = self._state
        for spec in specs:
            if task := run.tasks.get(spec.task_index):
                if task.state not in WAITING_STATES:
                    continue
                self.remove_task(task)
            if state.can_run(spec) and not state.is_draining:
                state.add_task(run, spec, is_pinned)
                if self.on_task_added:
                    self.on_task_added(run.tasks[spec.task_index])

    def _must_place(self, run: LocalRun, spec: TaskSpec) -> bool:
        """A task that is ready at its home stays there without a decision."""
        state = self._state
        if spec.task_index in run.tasks or spec.template.resources:  # An offer places the latter.
            return False
        return (
            spec.group.home != state.worker_id
            or bool(state.speed.slow_resources or spec.excluded_worker_ids)
            or state.is_draining
            or not state.can_run(spec)
        )

    def build_cost_model(self, run: LocalRun, is_pool_idle: bool = False) -> CostModel:
        state, link_rate = self._state, self._runner.get_link_rate()
        latency_s, start_delay_s = state.commit_latencies_s[run.shard_index], state.start_delay_s
        if not is_pool_idle:
            return build_cost_model(link_rate, latency_s, start_delay_s, state.slot_count)
        # Both delays were measured under a load that has ended, and a transfer delays no other run.
        return build_cost_model(link_rate, min(latency_s, MAX_IDLE_COMMIT_LATENCY_S), slot_count=1)

    def _build_owner(
        self,
        run: LocalRun,
        urgency_key: float,
        profiles: list[TaskProfile],
        need: Need | None = None,
    ) -> Candidate | None:
        state, available = self._state, self._state.resources.available
        if state.is_draining or (need and not state.meets_need(need)):
            return None
        load = measure_load(state, self._host.get_time())
        if need:
            load = project_load(load, available, need)
        [load] = project_loads([load], run, profiles)
        return Candidate(load, urgency_key, run.fetched_indices, is_owner=True)

    def list_candidates(
        self, run: LocalRun, loads: list[Load], urgency_key: float
    ) -> list[Candidate]:
        get_indices = run.peer_indices.get
        return [Candidate(load, urgency_key, get_indices(load.worker_id, ())) for load in loads]

    def place_specs(
        self,
        run: LocalRun,
        specs: Sequence[TaskSpec],
        profiles: list[TaskProfile],
        peers: list[Candidate],
        owner: Candidate | None,
    ) -> set[int]:
        """Delegate the tasks that the policy assigns to `peers`, and return their indices."""
        handles = [
            TaskHandle(spec.task_index, spec.epoch, position, spec.group_index)
            for position, spec in enumerate(specs)
        ]
        candidates = [*peers, owner] if owner else peers
        cost_model = self.build_cost_model(run)
        self._exclude_other_cpu_types(profiles, peers)
        assign_handles(handles, profiles, candidates, owner, cost_model)
        is_wide_run = run.tasks_per_slot >= MIN_SUBTREE_TASKS_PER_SLOT
        if owner and is_wide_run:
            defragment_handles(_select_interchangeable(handles, profiles), [owner, *peers])
        self._send_delegations(run, peers)
        return {handle.task_index for peer in peers for handle in peer.handles}

    def _exclude_other_cpu_types(self, profiles: list[TaskProfile], peers: list[Candidate]) -> None:
        """The shard gave this worker its restores because of its CPU type."""
        if restore_profiles := [profile for profile in profiles if profile.is_restore]:
            cpu_type = get_cpu_type(self._state.worker_id)
            peer_ids = [peer.load.worker_id for peer in peers]
            excluded_ids = tuple(item for item in peer_ids if get_cpu_type(item) != cpu_type)
            for profile in restore_profiles:
                profile.excluded_worker_ids += excluded_ids

    def _send_delegations(
        self, run: LocalRun, candidates: list[Candidate], is_pinned: bool = False
    ) -> None:
        delegations = []
        for candidate in candidates:
            if candidate.handles:
                worker_id, tasks = candidate.load.worker_id, list_task_epochs(candidate.handles)
                hints = candidate.backlog, candidate.group_indices, candidate.missing_size
                delegations.append(Delegation(worker_id, tasks, *hints))
                # Another run may be placed with the same sample.
                candidate.load.backlogs.append(candidate.backlog)
                if candidate.input_indices:
                    run.peer_indices.setdefault(worker_id, set()).update(candidate.input_indices)
        if delegations:
            self.delegation_count += 1
            message = Delegate(run.run_id, delegations, is_pinned)
            # The handshakes of so many readers take longer than the leader's copies.
            if len(delegations) >= MIN_WIDE_DELEGATION_COUNT:
                peers = [item for item in candidates if item.handles and not item.is_owner]
                indices = set.intersection(*[peer.input_indices for peer in peers])
                message.input_copies = self._runner.export_outputs(
                    run.run_id, sorted(indices), MAX_INPUT_COPY_SIZE
                )
            self._host.send_to_store(run.shard_index, message)


def project_loads(loads: list[Load], run: LocalRun, profiles: list[TaskProfile]) -> list[Load]:
    """Return `loads` as the tasks of `profiles` see them, which may suspend others."""
    if not profiles or not any(load.suspension_offers for load in loads):
        return loads
    request = merge_requests(run, profiles)
    return [project_suspensions(load, request) for load in loads]


def _select_interchangeable(
    handles: list[TaskHandle], profiles: list[TaskProfile]
) -> list[TaskHandle]:
    """Return those like the one with the fewest inputs. A queue of sources also has a few merges.

    Their `GroupHint`s may differ, since the leader built them at different times.
    """
    first = min(profiles, key=lambda profile: len(profile.inputs), default=None)
    return [
        handle
        for handle, profile in zip(handles, profiles, strict=True)
        if first and profile.inputs == first.inputs and replace(profile, group=first.group) == first
    ]


def build_profile(run: LocalRun, spec: TaskSpec, home: WorkerId | None) -> TaskProfile:
    estimate = run.estimates.get(spec.estimate.template_index, spec.estimate)
    return TaskProfile(
        estimate.duration_s,
        estimate.output_size,
        summarize_inputs(get_read_inputs(spec)),
        spec.template.cpu_count,
        spec.template.memory_size,
        tuple(spec.excluded_worker_ids),
        spec.group if home == spec.group.home else replace(spec.group, home=home),
        is_restore=spec.expected_digest is not None,
    )
