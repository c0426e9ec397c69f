"""Adds estimates, queue order and samples of loads to the messages of the run state machine."""

import functools
from collections.abc import Callable
from typing import Any

from xxhash import xxh3_64_intdigest

from caravel.protocol import limits
from caravel.protocol.identifiers import BlobId, RunId, WorkerId
from caravel.protocol.item_selections import has_selections
from caravel.protocol.placement import (
    InputSummary,
    Load,
    TaskEstimate,
    TaskHandle,
    TaskProfile,
    is_mostly_idle,
)
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.read_sizes import (
    MAX_SAMPLED_PART_COUNT,
    get_read_inputs,
    list_read_inputs,
    renumber_parts,
)
from caravel.protocol.resources import Need
from caravel.protocol.tasks import summarize_inputs
from caravel.protocol.time_slices import (
    SlicedCall,
)
from caravel.protocol.worker_messages import (
    CollectInputs,
    CommandResult,
    Delegate,
    LateStart,
    Offer,
    PreparedPeers,
)
from caravel.store.leader.hints.collectors import CollectorNotices, Outbox
from caravel.store.leader.hints.run_hints import RunHints
from caravel.store.leader.hints.urgency import UserBacklogs
from caravel.store.leader.sessions import WorkerRegistry, WorkerSession
from caravel.store.runs.run import ActiveRun
from caravel.store.runs.table import RunTable
from caravel.store.runs.usage import get_uncommitted_slot_s

# Until a function has run. Spreading short tasks costs less than keeping long ones together.
INITIAL_ESTIMATE = TaskEstimate(duration_s=0.3)

SAMPLED_SLOTS_PER_TASK = 4  # An offer borrows workers if the shard's subset has fewer.
MIN_FAN_OUT_READER_COUNT = 32
MAX_SPREAD_TASKS_PER_WORKER = 4  # A larger offer reaches most workers anyway.


class ShardHints:
    def __init__(
        self,
        table: RunTable,
        registry: WorkerRegistry,
        start_call: Callable[[SlicedCall[Any]], object] = SlicedCall.finish,
    ) -> None:
        self.on_indexing: Callable[[RunId, SlicedCall[None]], None] = lambda run_id, call: None
        self._start_call = start_call
        self.backlogs = UserBacklogs()
        self.get_max_slots: Callable[[ActiveRun], int] = lambda run: 0
        self.get_team: Callable[[str], str] = lambda user: user
        self._table = table
        self._registry = registry
        self._runs: dict[RunId, RunHints] = {}
        self._priors: dict[BlobId, TaskEstimate] = {}  # By function, with one sample per run.
        self._usual_estimate = TaskEstimate()  # Of all functions, likewise.
        self._collectors = CollectorNotices(registry)

    def get_run_hints(self, run_id: RunId, needs_tasks: bool = True) -> RunHints | None:
        """Return None for a finished run, and with `needs_tasks` until its tasks are indexed."""
        if (run := self._table.runs.get(run_id)) is None:
            return None
        hints = self._runs.get(run_id)
        if hints is None:
            header = run.record.header
            hints = self._runs[run_id] = RunHints(
                run,
                self.backlogs.add_run(header.user, header.pool),
                functools.partial(self._registry.count_pool_slots, run.record),
                self._get_prior,
                lambda: self._usual_estimate.output_size,
                self._start_call,
            )
            self._apply_quota(hints)
            if hints.indexing_call and not hints.indexing_call.is_done:
                self.on_indexing(run_id, hints.indexing_call)
        if hints.indexing_call and not hints.indexing_call.is_done:
            return None if needs_tasks else hints
        if len(hints.heights) != len(run.record.outputs):
            hints.add_new_tasks()
            self._apply_quota(hints)
        return hints

    def refresh_max_slots(self) -> dict[RunId, bool]:
        """Return the runs whose quota has changed, with True for those that had none."""
        previous_counts = {run_id: hints.max_slots for run_id, hints in self._runs.items()}
        return {
            run_id: not previous_counts[run_id]
            for run_id, hints in self._runs.items()
            if self._apply_quota(hints)
        }

    def _apply_quota(self, hints: RunHints) -> bool:
        max_slots = self.get_max_slots(hints.run)
        team = self.get_team(hints.run.record.header.user) if max_slots else ""
        return hints.set_quota(max_slots, team)

    def remove_run(self, run_id: RunId) -> None:
        if hints := self._runs.pop(run_id, None):
            if hints.indexing_call:
                hints.indexing_call.cancel()
            header = hints.run.record.header
            self._collectors.record_finished_run(hints)
            work_s = hints.finished_work_s + get_uncommitted_slot_s(hints.run.record)
            usage_s = work_s / self._registry.count_pool_slots(hints.run.record)
            self.backlogs.remove_run(header.user, header.pool, hints.work_s, usage_s)

    def remove_worker(self, worker_id: WorkerId) -> None:
        for hints in self._runs.values():
            hints.homes.remove_worker(worker_id)

    def record_commit(self, hints: RunHints, task_index: int, outbox: Outbox) -> None:
        record = hints.run.record
        commit, output = record.commits[task_index], record.outputs[task_index]
        if commit is None or output is None:
            return
        estimate = hints.record_commit(task_index, commit.duration_s, output.size)
        hints.running_work.remove_worker(commit.worker_id)
        if estimate.sample_count == 1:
            if len(self._priors) >= limits.MAX_FUNCTION_ESTIMATE_COUNT:
                self._priors.clear()
            template = hints.run.get_template(task_index)
            prior = self._priors.setdefault(template.function_blob_id, TaskEstimate())
            prior.add_sample(commit.duration_s, output.size)
            self._usual_estimate.add_sample(commit.duration_s, output.size)
        self._collectors.announce_commit(hints, output, commit.worker_id, outbox)

    def record_collector(self, message: CollectInputs) -> Outbox:
        hints = self.get_run_hints(message.run_id)
        return self._collectors.record_choice(hints, message) if hints else []

    def record_homes(self, message: Delegate) -> None:
        if hints := self.get_run_hints(message.run_id):
            for delegation in message.delegations:
                for group_index in delegation.group_indices:
                    hints.homes.set_home(group_index, delegation.worker_id)

    def record_final_commit(self, run_id: RunId, task_index: int) -> None:
        """Count a commit of the batch that finished the run, which may hold most of its work."""
        if (hints := self._runs.get(run_id)) and (commit := hints.run.record.commits[task_index]):
            hints.finished_work_s += (
                commit.duration_s * hints.run.get_template(task_index).cpu_count
            )

    def annotate_result(
        self, hints: RunHints, result: CommandResult, session: WorkerSession
    ) -> None:
        run, specs = hints.run, result.specs
        result.summary = hints.get_summary(len(result.handles) > 0)
        worker_id, is_claim = session.load.worker_id, result.request_id < 0
        if result.handles and not is_claim:
            _move_specs_to_offer(hints, result, session.load)
        unbound_count, peer_ids = 0, list[WorkerId]()
        for spec in specs:
            index = spec.task_index
            spec.estimate = hints.estimates[run.get_template_index(index)]
            spec.group_index = hints.groups.group_indices[index]
            spec.group = hints.build_group_hint(index, home := hints.homes.find_home(index))
            spec.position = hints.positions.get(index)
            spec.is_nested = run.record.header.parent_run_id is not None
            spec.stage = index * hints.stages_per_task - hints.heights[index]
            if spec.expected_digest is not None:
                hints.add_restore(index)
            if hints.is_chained[index] and spec.expected_digest is None:
                spec.successor_probability = 1.0
            else:
                hints.homes.annotate_successors(spec, worker_id)
            if home != worker_id and not is_claim:
                if home is None:
                    unbound_count = max(unbound_count + 1, spec.group.first_task_count)
                holders = [home, *[item.holder for item in summarize_inputs(get_read_inputs(spec))]]
                peer_ids += [item for item in holders if item and item != worker_id]
        if is_claim or not specs:  # Another worker has just placed these tasks.
            return
        for spec in specs if unbound_count else ():
            if spec.group.home is None:  # Unless the worker delegates the group.
                hints.homes.set_home(spec.group_index, worker_id)
        if (
            (unbound_count > 1 and unbound_count > session.load.slot_times_s.count(0.0))
            or hints.has_resource_needs
            or session.load.is_slow
            or not session.is_available
        ):
            templates = [spec.template for spec in specs if hints.has_resource_needs]
            peers = self._sample_peers(session, 0, peer_ids, templates)
            result.loads = _list_loads(session, peers, specs[0].template)
        elif peer_ids:
            peers = self._registry.list_available_peers(session, peer_ids)
            if not session.load.has_spare_slots(len(specs)):
                peers += session.group.list_spare_sessions(len(specs) + 1)
            result.loads = session.list_peer_loads(peers)

    def build_offer(
        self, hints: RunHints, handles: list[TaskHandle], session: WorkerSession
    ) -> Offer:
        run, outputs = hints.run, hints.run.record.outputs
        profiles: list[TaskProfile] = []
        profile_indices: dict[object, int] = {}
        has_faults = bool(run.record.fault_counts or run.record.declines)
        can_spread = len(handles) <= MAX_SPREAD_TASKS_PER_WORKER * len(session.group.sessions)
        # Otherwise the profile of a task without an output follows from `call`.
        has_task_hints = has_faults or can_spread or bool(hints.homes.collectors)
        previous_call, profile_index, groups = None, 0, hints.groups
        exchange_call, inputs = None, list[InputSummary]()
        for handle in handles:
            index = handle.task_index
            handle.group_index, home = groups.group_indices[index], hints.homes.find_home(index)
            call = run.get_template_index(index), run.get_inputs(index), home
            arguments = run.graph.get_arguments(index)[0] if hints.has_item_readers else b""
            is_selecting = has_selections(arguments)  # Then no other task reads the same bytes.
            if call == previous_call and outputs[index] is None and not is_selecting:
                handle.profile_index = profile_index
                continue
            previous_call = None if has_task_hints or outputs[index] or is_selecting else call
            template_index, input_indices, _ = call
            if len(profiles) >= limits.MAX_OFFERED_PROFILE_COUNT:
                input_indices = ()
            excluded_ids = run.list_excluded_workers(index) if has_faults else ()
            group, output = hints.build_group_hint(index, home), outputs[index]
            is_connected = output.holder in self._registry.sessions if output else None
            is_fan_out = (
                can_spread and len(run.graph.get_successors(index)) >= MIN_FAN_OUT_READER_COUNT
            )
            input_keys = [~index] if is_selecting and input_indices else input_indices
            key = template_index, excluded_ids, group, is_connected, is_fan_out, *input_keys
            profile_index = handle.profile_index = profile_indices.setdefault(key, len(profiles))
            if profile_index == len(profiles):
                # The readers of one wide exchange are taken to read equally many bytes.
                is_exchange = is_selecting and len(input_indices) > MAX_SAMPLED_PART_COUNT
                if is_exchange and call[:2] == exchange_call:
                    inputs = renumber_parts(inputs, index)
                else:
                    references = list(filter(None, map(outputs.__getitem__, input_indices)))
                    inputs = summarize_inputs(list_read_inputs(index, arguments, references))
                    exchange_call = call[:2] if is_exchange else None
                profile = hints.build_profile(index, inputs, group)
                profile.has_connected_holder, profile.is_fan_out = bool(is_connected), is_fan_out
                profiles.append(profile)
        peer_ids = [item.holder for profile in profiles for item in profile.inputs if item.holder]
        peer_ids += [profile.group.home for profile in profiles if profile.group.home]
        needs = profiles if hints.has_resource_needs else []
        template = run.get_template(handles[0].task_index) if handles else run.templates[0]
        peers = self._sample_peers(session, len(handles), peer_ids, needs)
        if len(handles) > session.group.slot_count / 2 and is_mostly_idle([x.load for x in peers]):
            # Two such offers share workers in any order. In this one, all shards choose the same
            # workers for a user, so a repeat finds its functions loaded.
            user = run.record.header.user
            peers.sort(key=lambda peer: xxh3_64_intdigest((user + peer.load.worker_id).encode()))
        return Offer(hints.get_summary(), handles, profiles, _list_loads(session, peers, template))

    def send_prepared_peers(self, session: WorkerSession, request: LateStart) -> None:
        """Until the function has run somewhere, its imports may take that long everywhere."""
        if (hints := self.get_run_hints(request.run_id)) is None:
            return
        function_id = hints.run.templates[request.template_index].function_blob_id
        if function_id not in self._priors:
            return
        peers = self._sample_peers(session, limits.LOAD_SAMPLE_SIZE, [], [])
        peers = [x for x in peers if request.run_id not in x.heartbeat.installing_run_ids]
        if loads := session.list_peer_loads([x for x in peers if function_id in x.known_blob_ids]):
            session.connection.send(PreparedPeers(request.run_id, request.template_index, loads))

    def _sample_peers(
        self,
        session: WorkerSession,
        task_count: int,
        holder_ids: list[WorkerId],
        needs: list[TaskTemplate] | list[TaskProfile],
    ) -> list[WorkerSession]:
        """Return random workers, those of `holder_ids`, and some that meet each need."""
        peers = session.group.list_spare_sessions(limits.LOAD_SAMPLE_SIZE)
        slots_per_worker = session.group.slot_count / (len(session.group.sessions) or 1)
        min_count = int(task_count / max(slots_per_worker / SAMPLED_SLOTS_PER_TASK, 1))
        peers += session.group.sample_fast_sessions(
            limits.LOAD_SAMPLE_SIZE + task_count, limits.LOAD_SAMPLE_SIZE + min_count
        )
        peers += self._registry.list_available_peers(session, holder_ids)
        for size in sorted({(item.cpu_count, item.memory_size) for item in needs}):
            group = session.group.find_subgroup(Need(session.registration.pool, (), *size))
            peers += group.sample_sessions(limits.LOAD_SAMPLE_SIZE + task_count)
        return peers

    def _get_prior(self, template: TaskTemplate) -> TaskEstimate:
        return self._priors.get(template.function_blob_id, INITIAL_ESTIMATE)


def _move_specs_to_offer(hints: RunHints, result: CommandResult, load: Load) -> None:
    """Two decisions on one sample would fill the same slots, so the offer has all that wait."""
    specs, handles, group_indices = result.specs, result.handles, hints.groups.group_indices
    free_count = 0 if load.is_slow else load.slot_times_s.count(0.0)
    while specs and (
        len(specs) > free_count
        or group_indices[specs[-1].task_index] == group_indices[handles[0].task_index]
    ):
        spec = specs.pop()
        handles.insert(0, TaskHandle(spec.task_index, spec.epoch))


def _list_loads(
    session: WorkerSession, peers: list[WorkerSession], template: TaskTemplate
) -> list[Load]:
    """Of equal candidates the first is chosen, and one that has run the function has executors."""
    peers.sort(key=lambda peer: template.function_blob_id not in peer.known_blob_ids)
    return session.list_peer_loads(peers)
