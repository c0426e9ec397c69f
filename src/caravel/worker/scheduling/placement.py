"""Applies the policy to the tasks that this worker owns, and delegates those that should move."""

import itertools
import math
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from caravel.protocol.identifiers import WorkerId, get_cpu_type
from caravel.protocol.limits import MAX_CLAIM_HANDLE_COUNT, MAX_GROUP_WIDTH
from caravel.protocol.placement import (
    LINK_WEIGHT,
    URGENCY_MARGIN,
    Backlog,
    Load,
    MoveRequest,
    TaskHandle,
    TaskProfile,
    is_mostly_idle,
    list_task_epochs,
)
from caravel.protocol.slot_times import estimate_slot_times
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
    count_surplus_tasks,
    defragment_handles,
)
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.loads import measure_load
from caravel.worker.scheduling.memory import BUDGET_SHARE
from caravel.worker.scheduling.policy import (
    RETURN_WEIGHT,
    Candidate,
    CostModel,
    build_cost_model,
    is_expedited,
)
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.state import WorkerState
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

MAX_SCANNED_RUN_COUNT = 8
# The tasks that move are chosen from the surplus at the end of a queue, and this many more.
EXTRA_MOVABLE_TASK_COUNT = 32
MAX_IDLE_COMMIT_LATENCY_S = 0.02


class Placer:
    """Each decision uses the sample of loads that arrived with its cause."""

    def __init__(self, state: WorkerState, host: SchedulerHost, runner: Runner) -> None:
        self.delegation_count = 0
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
            owner = self._build_owner(run, urgency_key)
            peers = self._list_candidates(run, result.loads, urgency_key)
            profiles = [_build_profile(run, spec, spec.group.home) for spec in new_specs]
            moved_indices = self._place_specs(run, new_specs, profiles, peers, owner)
            specs = [spec for spec in specs if spec.task_index not in moved_indices]
        if result.loads:
            specs = [spec for spec in specs if spec.task_index not in run.tasks]
        self._add_tasks(run, specs, is_pinned=False)

    def choose_collector(self, message: JoinOpened) -> None:
        """Give a join, whose first input this worker has committed, the home that collects them."""
        run, profile = self._state.update_run(message.summary), message.profile
        owner, cost_model = self._build_owner(run, run.urgency_key), self._build_cost_model(run)
        candidates = [owner, *self._list_candidates(run, message.loads, run.urgency_key)]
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
        owner = self._build_owner(run, run.urgency_key)
        is_pool_idle = is_mostly_idle(offer.loads)
        cost_model = self._build_cost_model(run, is_pool_idle)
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
        candidates = self._list_candidates(run, offer.loads, run.urgency_key) + (
            [owner] if owner else []
        )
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

    def build_move_request(self, load: Load, shard_index: int) -> MoveRequest | None:
        """Return None unless one of the shard's queued tasks would cost less on an idle peer."""
        now, queued_backlogs = self._host.get_time(), list[Backlog]()
        for run in itertools.islice(self._state.queue.iterate_runs(), MAX_SCANNED_RUN_COUNT):
            slot_count = run.queued_slot_count
            task_s = run.estimate_queued_work_s() / slot_count
            # The last task of the run waits for the others, and for the runs before it.
            backlog = Backlog(-math.inf, slot_count - 1, (slot_count - 1) * task_s)
            queued_backlogs.append(backlog)
            if run.shard_index == shard_index:
                own_load = replace(load, backlogs=queued_backlogs)
                wait_s = estimate_slot_times(own_load, run.urgency_key, is_owner=True)[0]
            if run.shard_index == shard_index and (wait_s or load.is_slow):
                tasks = list(itertools.islice(reversed(run.queued_tasks), load.slot_count))
                for task in tasks:
                    if task.start_due_at == math.inf:
                        task.start_due_at = now + wait_s
                wait_s = max(wait_s, _measure_overdue_s(tasks, now))
                wait_s += load.estimate_slowness_cost_s(task_s)
                if tasks := [task for task in tasks if _is_movable(task)]:
                    cost_model = self._build_cost_model(run)
                    link_s = min(map(self._measure_move_size, tasks)) / cost_model.link_rate
                    wait_s -= link_s + 2 * cost_model.move_s
                    if wait_s > cost_model.move_s:
                        return MoveRequest(run.urgency_key, slot_count, wait_s)
            backlog.slot_count, backlog.work_s = slot_count, slot_count * task_s
        return None

    def move_waiting_tasks(self, shard_index: int, loads: list[Load]) -> bool:
        """Return whether one of the shard's queued tasks moved to a worker of `loads`."""
        previous_count, is_slow = self.delegation_count, bool(self._state.speed.slow_resources)
        for run in list(itertools.islice(self._state.queue.iterate_runs(), MAX_SCANNED_RUN_COUNT)):
            if run.shard_index == shard_index:
                peer_loads = [
                    x for x in loads if is_slow or x.has_no_urgent_backlog(run.urgency_key)
                ]
                self._move_queued_tasks(run, peer_loads)
        return self.delegation_count > previous_count

    def move_deferred_tasks(self, loads: list[Load]) -> None:
        for run in list(itertools.islice(self._state.deferred_tasks, MAX_SCANNED_RUN_COUNT)):
            self._move_deferred_tasks(run, loads)

    def move_unstarted_tasks(
        self, tasks: list[LocalTask], loads: list[Load], wait_s: float
    ) -> None:
        """Place tasks of one run that hold slots here, and would wait `wait_s` for executors."""
        run, load = tasks[0].run, measure_load(self._state, self._host.get_time())
        load.slot_times_s, load.backlogs = [wait_s] * load.slot_count, []
        owner = Candidate(load, run.urgency_key, run.fetched_indices, is_owner=True)
        self._move_tasks(run, tasks, self._list_candidates(run, loads, run.urgency_key), owner)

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

    def _move_queued_tasks(self, run: LocalRun, loads: list[Load]) -> None:
        if not loads:
            return
        now, move_s = self._host.get_time(), self._build_cost_model(run).move_s
        load = measure_load(self._state, now)
        last_tasks = itertools.islice(reversed(run.queued_tasks), load.slot_count)
        overdue_s = _measure_overdue_s(last_tasks, now)
        load.slot_times_s = [time_s and max(time_s, overdue_s) for time_s in load.slot_times_s]
        owner = Candidate(load, run.urgency_key, is_owner=True)
        peers = self._list_candidates(run, loads, run.urgency_key)
        task_count = len(run.queued_tasks)
        task_work_s = run.estimate_queued_work_s() / task_count
        surplus_count = count_surplus_tasks(owner, peers, task_count, task_work_s, move_s)
        if not (surplus_count := min(surplus_count, MAX_CLAIM_HANDLE_COUNT)):
            return
        # Placing a long queue takes longer than running it, if its tasks are short.
        if surplus_count > EXTRA_MOVABLE_TASK_COUNT and not self._has_cheaper_peer(
            run, load, peers
        ):
            return
        # Any task that leaves shortens the queue alike, so those with the fewest bytes here do.
        last_tasks = itertools.islice(
            reversed(run.queued_tasks), surplus_count + EXTRA_MOVABLE_TASK_COUNT
        )
        tasks = [task for task in last_tasks if _is_movable(task)]
        tasks.sort(key=self._measure_move_size)
        # A group that has not started moves as a whole.
        group_indices = {x.spec.group_index for x in tasks[:surplus_count] if self._is_unbound(x)}
        tasks[surplus_count:] = [
            task for task in tasks[surplus_count:] if task.spec.group_index in group_indices
        ]
        if not tasks:
            return
        # The policy sees this worker without the tasks, and may assign them to it again.
        backlog = min(load.backlogs[::-1], key=lambda item: abs(item.urgency_key - run.urgency_key))
        backlog.slot_count -= sum([task.slot_count for task in tasks])
        backlog.work_s -= len(tasks) * task_work_s
        owner = Candidate(load, run.urgency_key, run.fetched_indices, is_owner=True)
        tasks.sort(key=lambda task: task.spec.task_index)
        self._move_tasks(run, tasks, peers, owner)

    def _move_tasks(
        self, run: LocalRun, tasks: list[LocalTask], peers: list[Candidate], owner: Candidate | None
    ) -> None:
        specs, profiles = [task.spec for task in tasks], list(map(self._build_move_profile, tasks))
        for task_index in self._place_specs(run, specs, profiles, peers, owner):
            self.remove_task(run.tasks[task_index])

    def _has_cheaper_peer(self, run: LocalRun, load: Load, peers: list[Candidate]) -> bool:
        """Return whether the last queued task with the fewest bytes here costs less on a peer."""
        last_tasks = itertools.islice(reversed(run.queued_tasks), EXTRA_MOVABLE_TASK_COUNT)
        task = min(last_tasks, key=self._measure_move_size)
        owner = Candidate(load, run.urgency_key, run.fetched_indices, is_owner=True)
        home, task_count = (None, load.slot_count) if self._is_unbound(task) else (owner, 1)
        profile, cost_model = self._build_move_profile(task), self._build_cost_model(run)
        arguments = profile, task_count, home, task.spec.epoch, cost_model
        owner_cost_s = owner.estimate_cost_s(*arguments)
        return any(peer.estimate_cost_s(*arguments) < owner_cost_s for peer in peers)

    def _must_place(self, run: LocalRun, spec: TaskSpec) -> bool:
        """A task that is ready at its home stays there without a decision."""
        state = self._state
        return spec.task_index not in run.tasks and (
            spec.group.home != state.worker_id
            or bool(state.speed.slow_resources or spec.excluded_worker_ids)
            or state.is_draining
            or not state.can_run(spec)
        )

    def _is_unbound(self, task: LocalTask) -> bool:
        """Return whether the task's group has its home here, and nothing yet that keeps it here."""
        spec = task.spec
        return (
            spec.group.first_task_count > 0
            and spec.group.home in (None, self._state.worker_id)
            and spec.group_index not in task.run.started_group_indices
        )

    def _build_move_profile(self, task: LocalTask) -> TaskProfile:
        home = None if self._is_unbound(task) else self._state.worker_id
        profile = _build_profile(task.run, task.spec, home)
        profile.group = replace(profile.group, first_task_count=0, collected_size=0)
        return profile

    def _measure_move_size(self, task: LocalTask) -> float:
        """Return the weighted bytes that a move of `task` would add, at least."""
        worker_id, fetched_indices = self._state.worker_id, task.run.fetched_indices
        size = sum(
            [
                output.size // min(output.reader_count, MAX_GROUP_WIDTH)
                for output in task.spec.inputs
                if output.holder == worker_id or output.task_index in fetched_indices
            ]
        )
        joined_size = 0.0 if self._is_unbound(task) else task.spec.group.joined_size
        return LINK_WEIGHT * size + RETURN_WEIGHT * joined_size

    def _move_deferred_tasks(self, run: LocalRun, loads: list[Load]) -> None:
        for peer in self._list_candidates(run, loads, run.urgency_key):
            free_size = BUDGET_SHARE * peer.load.memory_limit - peer.load.stored_size
            tasks: list[LocalTask] = []
            for task in self._state.deferred_tasks.get(run, ()):
                free_size -= task.estimate.output_size
                if free_size < 0 or len(tasks) >= peer.slot_times_s.count(0.0):
                    break
                tasks.append(task)
            self._move_tasks(run, tasks, [peer], None)

    def _build_cost_model(self, run: LocalRun, is_pool_idle: bool = False) -> CostModel:
        state, link_rate = self._state, self._runner.get_link_rate()
        latency_s, start_delay_s = state.commit_latencies_s[run.shard_index], state.start_delay_s
        if is_pool_idle:  # Both were measured under a load that has ended.
            latency_s, start_delay_s = min(latency_s, MAX_IDLE_COMMIT_LATENCY_S), 0.0
        return build_cost_model(link_rate, latency_s, start_delay_s)

    def _build_owner(self, run: LocalRun, urgency_key: float) -> Candidate | None:
        if self._state.is_draining:
            return None
        load = measure_load(self._state, self._host.get_time())
        return Candidate(load, urgency_key, run.fetched_indices, is_owner=True)

    def _list_candidates(
        self, run: LocalRun, loads: list[Load], urgency_key: float
    ) -> list[Candidate]:
        get_indices = run.peer_indices.get
        return [Candidate(load, urgency_key, get_indices(load.worker_id, ())) for load in loads]

    def _place_specs(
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
        cost_model = self._build_cost_model(run)
        self._exclude_other_cpu_types(profiles, peers)
        assign_handles(handles, profiles, candidates, owner, cost_model)
        is_wide_run = run.tasks_per_slot >= MIN_SUBTREE_TASKS_PER_SLOT
        if owner and is_wide_run and _are_interchangeable(profiles):
            defragment_handles(handles, [owner, *peers])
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


def _measure_overdue_s(tasks: Iterable[LocalTask], now: float) -> float:
    """A task that is late by this time probably waits as long again, whatever the estimates say."""
    return max(now - min([task.start_due_at for task in tasks]), 0.0)


def _are_interchangeable(profiles: list[TaskProfile]) -> bool:
    """Their `GroupHint`s may differ, since the leader built them at different times."""
    first = profiles[0]
    return all(replace(profile, group=first.group) == first for profile in profiles)


def _is_movable(task: LocalTask) -> bool:
    """Lost work that still fetches probably waits for the recomputation of its group here."""
    return not (task.is_pinned or (task.spec.is_recovery and task.state is FETCHING))


def _build_profile(run: LocalRun, spec: TaskSpec, home: WorkerId | None) -> TaskProfile:
    estimate = run.estimates.get(spec.estimate.template_index, spec.estimate)
    return TaskProfile(
        estimate.duration_s,
        estimate.output_size,
        summarize_inputs(spec.inputs),
        spec.template.cpu_count,
        spec.template.memory_size,
        tuple(spec.excluded_worker_ids),
        spec.group if home == spec.group.home else replace(spec.group, home=home),
        is_restore=spec.expected_digest is not None,
    )
