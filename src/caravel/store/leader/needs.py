"""Keeps the tasks of a mixed run, which has `task(pool=)` or `resources`, on workers that fit them.

A worker gets a task's spec only if it meets the task's `Need`. For any other task that it owns, it
gets an offer with the loads of workers that do, and chooses among those.
"""

from collections.abc import Callable

from caravel.protocol.limits import LOAD_SAMPLE_SIZE
from caravel.protocol.placement import Backlog, Load, TaskHandle, list_task_epochs
from caravel.protocol.resource_loads import project_load, project_profile
from caravel.protocol.resources import Need
from caravel.protocol.slot_times import estimate_slot_times
from caravel.protocol.worker_messages import (
    CommandResult,
    Delegate,
    Offer,
    RequestResourcePeers,
    ResourcePeers,
)
from caravel.store.commands import DisownTasks
from caravel.store.leader.hints.run_hints import RunHints
from caravel.store.leader.hints.shard_hints import ShardHints
from caravel.store.leader.sessions import WorkerRegistry, WorkerSession
from caravel.store.runs.needs import find_need, group_handles


class NeedRouter:
    def __init__(
        self,
        registry: WorkerRegistry,
        shard_hints: ShardHints,
        add_command: Callable[[DisownTasks], None],
    ) -> None:
        self._registry = registry
        self._shard_hints = shard_hints
        self._add_command = add_command

    def withhold_specs(
        self, hints: RunHints, result: CommandResult, session: WorkerSession
    ) -> None:
        """Replace the specs that need an offer by handles."""
        specs, result.specs, handles = result.specs, [], []
        for spec in specs:
            need = find_need(hints.run, spec.task_index)
            is_unplaced = (
                need.resources
                and result.committed_index is not None
                and hints.homes.find_home(spec.task_index) != session.load.worker_id
            )
            if is_unplaced or not session.meets_need(need):
                handles.append(TaskHandle(spec.task_index, spec.epoch))
            else:
                result.specs.append(spec)
        result.handles = handles + result.handles

    def build_offers(
        self, hints: RunHints, all_handles: list[TaskHandle], session: WorkerSession
    ) -> list[Offer]:
        """Return an offer for each need that a worker meets. The other tasks lose their owner."""
        run, offers, disowned_handles = hints.run, [], []
        for need, handles in group_handles(run, all_handles).items():
            if not self._registry.find_capable_group(need, run.record.plan).sessions:
                disowned_handles += handles
                continue
            if not session.meets_need(need):  # A restore's worker is chosen by its CPU type.
                outputs = run.record.outputs
                disowned_handles += [item for item in handles if outputs[item.task_index]]
                handles = [item for item in handles if not outputs[item.task_index]]
            if handles:
                offers.append(self._build_offer(hints, handles, session, need))
        if disowned_handles:
            self._add_command(DisownTasks(run.run_id, list_task_epochs(disowned_handles)))
        return offers

    def _build_offer(
        self, hints: RunHints, handles: list[TaskHandle], session: WorkerSession, need: Need
    ) -> Offer:
        offer = self._shard_hints.build_offer(hints, handles, session)
        offer.need = need
        if need.resources or need.pool != session.registration.pool:
            group = self._registry.find_capable_group(need, hints.run.record.plan)
            peers = group.sample_sessions(LOAD_SAMPLE_SIZE + len(handles))
            worker_ids = [profile.group.home for profile in offer.profiles]
            worker_ids += [item.holder for profile in offer.profiles for item in profile.inputs]
            peers += self._registry.list_capable_sessions(need, worker_ids)
            # Of equal candidates the first is chosen, and this one has loaded the function.
            function_id = hints.run.get_template(handles[0].task_index).function_blob_id
            peers.sort(key=lambda peer: function_id not in peer.known_blob_ids)
            offer.loads = self._project_loads(session, peers, need)
        if need.resources:
            offer.profiles = list(map(project_profile, offer.profiles))
        return offer

    def send_resource_peers(self, session: WorkerSession, request: RequestResourcePeers) -> None:
        """Send the sampled workers at which the run would wait less than at `session`."""
        if (hints := self._shard_hints.get_run_hints(request.run_id)) is None:
            return
        record, urgency_key = hints.run.record, hints.get_summary().urgency_key
        need = hints.run.templates[request.template_index].build_need(record.header.pool)
        own_load = project_load(session.load, session.registration.resources, need)
        own_wait_s = estimate_slot_times(own_load, urgency_key, is_owner=True)[0]
        group = self._registry.find_capable_group(need, record.plan)
        loads = [
            load
            for load in self._project_loads(
                session, group.sample_sessions(2 * LOAD_SAMPLE_SIZE), need
            )
            if estimate_slot_times(load, urgency_key, is_owner=False)[0] < own_wait_s
        ]
        if loads:
            session.connection.send(ResourcePeers(request.run_id, request.template_index, loads))

    def record_delegations(self, hints: RunHints, message: Delegate) -> None:
        """Add the backlogs of tasks with resources to those resources, instead of to the slots."""
        for delegation in message.delegations:
            resources = hints.run.get_template(delegation.tasks[0][0]).resources
            if resources and (recipient := self._registry.sessions.get(delegation.worker_id)):
                recipient.add_resource_backlog(resources, delegation.backlog)
                delegation.backlog = Backlog(delegation.backlog.urgency_key, 0, 0.0)

    def _project_loads(
        self, session: WorkerSession, peers: list[WorkerSession], need: Need
    ) -> list[Load]:
        sessions = self._registry.sessions
        return [
            project_load(load, sessions[load.worker_id].registration.resources, need)
            for load in session.list_peer_loads(peers)
        ]
