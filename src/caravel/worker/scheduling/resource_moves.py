"""Moves the tasks that wait for this worker's resources to peers that would start them sooner."""

import itertools

from caravel.protocol.limits import MAX_CLAIM_HANDLE_COUNT
from caravel.protocol.placement import GroupHint
from caravel.protocol.resource_loads import project_load, project_profile
from caravel.protocol.worker_messages import RequestResourcePeers, ResourcePeers
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.loads import measure_load
from caravel.worker.scheduling.placement import Placer, build_profile
from caravel.worker.scheduling.policy import Candidate
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.tasks import LocalTask

MAX_REQUEST_COUNT = 4  # Per heartbeat interval.


class ResourceMover:
    def __init__(self, state: WorkerState, host: SchedulerHost, placer: Placer) -> None:
        self._state = state
        self._host = host
        self._placer = placer

    def request_peers(self) -> None:
        for tasks in self._state.resources.list_queues()[:MAX_REQUEST_COUNT]:
            run, template_index = tasks[-1].run, tasks[-1].estimate.template_index
            request = RequestResourcePeers(run.run_id, template_index)
            self._host.send_to_store(run.shard_index, request)

    def handle_peers(self, message: ResourcePeers) -> None:
        for queue in self._state.resources.list_queues():
            if queue[0].run.run_id == message.run_id:
                tasks = [
                    task
                    for task in itertools.islice(reversed(queue), MAX_CLAIM_HANDLE_COUNT)
                    if task.estimate.template_index == message.template_index and not task.is_pinned
                ]
                if tasks:
                    self._place_tasks(tasks[::-1], message)

    def _place_tasks(self, tasks: list[LocalTask], message: ResourcePeers) -> None:
        """The policy sees this worker without `tasks`, and may assign them to it again."""
        state, resources, run = self._state, self._state.resources, tasks[0].run
        for task in reversed(tasks):
            resources.remove_task(task)
        load = measure_load(state, self._host.get_time())
        for task in tasks:
            resources.add_task(task)
        need = tasks[0].spec.template.build_need(resources.pool)
        load = project_load(load, resources.available, need)
        owner = Candidate(load, run.urgency_key, run.fetched_indices, is_owner=True)
        peers = self._placer.list_candidates(run, message.loads, run.urgency_key)
        specs = [task.spec for task in tasks]
        profiles = [project_profile(build_profile(run, spec, None)) for spec in specs]
        for profile in profiles:
            profile.group = GroupHint(later_s=profile.group.later_s)
        for task_index in self._placer.place_specs(run, specs, profiles, peers, owner):
            self._placer.remove_task(run.tasks[task_index])
