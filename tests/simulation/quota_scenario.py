"""The system scenario under a quota that changes while workers and leaders fail."""

import collections
import math
import random
import sys
from unittest.mock import patch

from caravel.protocol.quotas import Quota, UpdateQuotas
from caravel.store.leader.quotas.claims import ClaimExchange
from caravel.store.leader.quotas.enforcer import QuotaEnforcer
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.tasks import BATCHED, QUEUE_STATES, SLOT_STATES
from tests.simulation.pool_scenario import simulate_pools
from tests.simulation.recovery_bounds import RecoveryBounds
from tests.simulation.store import StoreApplication
from tests.simulation.system_scenario import FAULT_DURATION_S, simulate_system


class QuotaChanges:
    """Gives each leader an enforcer, and checks the slots that tasks hold when another starts."""

    def __init__(self, seed):
        self.counters = collections.Counter()
        self._random = random.Random(seed)
        self.max_slots = self._random.randint(1, 4)
        self._change_time = self._random.uniform(0, 2 * FAULT_DURATION_S)

    def start_enforcer(self, application):
        gateway, process = application.gateway, application._replica.process

        def call_later(delay_s, callback):
            process.call_later(delay_s, lambda: application.gateway is gateway and callback())

        claims = ClaimExchange(0, lambda: 1, None)
        enforcer = QuotaEnforcer(application.state, gateway, claims, call_later)
        handle_tick, handle_effects = gateway.handle_tick, gateway.handle_effects

        def handle_both_ticks():
            handle_tick()
            self._update_quota(application)
            enforcer.handle_tick()

        def handle_both_effects(effects):
            enforcer.apply_table_change()
            handle_effects(effects)
            for result in effects.final_results:
                enforcer.remove_run(result.info.id)

        gateway.handle_tick, gateway.handle_effects = handle_both_ticks, handle_both_effects

    def _update_quota(self, application):
        if application._clock.now >= self._change_time:
            self.max_slots, self._change_time = self._random.choice([1, 2, None]), math.inf
        users = {workload.header.user for workload in application._system.workloads.values()}
        content = UpdateQuotas(teams=dict.fromkeys(sorted(users), "team"))
        content.quotas = [Quota("team", self.max_slots)] if self.max_slots else []
        if (update := application.state.quotas.compute_difference(content)) != UpdateQuotas():
            application.execute_operation(update, lambda outcome: None)

    def check_start(self, state, started_task):
        """A task leaves the queue only within its worker's grant."""
        if (run := started_task.run).max_slots:
            tasks = [x for x in (*state.slot_holders, *state.suspended_tasks) if x.run is run]
            counts = [min(x.spec.template.cpu_count, run.max_slots) for x in (*tasks, started_task)]
            assert sum(counts) <= run.granted_slot_count, "a start exceeds the grant"
            self.counters["starts within a grant"] += 1


def simulate_quotas(seed):
    changes = QuotaChanges(seed)
    handle_leadership, set_task_state = (
        StoreApplication.handle_leadership,
        WorkerState.set_task_state,
    )
    compute_work_s = RecoveryBounds._compute_work_s

    def start_leader(application, is_leader):
        handle_leadership(application, is_leader)
        if is_leader:
            changes.start_enforcer(application)

    def compute_limited_work_s(bounds, tasks):
        slot_count = sum(x.scheduler.state.slot_count for x in bounds._system.list_live_workers())
        return compute_work_s(bounds, tasks) * max(slot_count / (changes.max_slots or math.inf), 1)

    def set_checked_state(state, task, task_state, *arguments):
        is_batch_start = task.state is BATCHED and sys._getframe(1).f_code.co_name == "start_batch"
        if task_state in SLOT_STATES and (task.state in QUEUE_STATES or is_batch_start):
            changes.check_start(state, task)
        set_task_state(state, task, task_state, *arguments)

    with (
        patch.object(StoreApplication, "handle_leadership", start_leader),
        patch.object(WorkerState, "set_task_state", set_checked_state),
        patch.object(RecoveryBounds, "_compute_work_s", compute_limited_work_s),
    ):
        if seed % 3:
            counters = simulate_system(seed, is_dynamic=bool(seed % 2), has_limits=seed % 5 == 0)
        else:
            counters = simulate_pools(seed)
    counters.update(changes.counters)
    return counters
