"""The system scenario under a quota that changes while workers and leaders fail."""

import collections
import contextlib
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
        self._first_max_slots, self._granted_tasks = self.max_slots, set()

    def start_enforcer(self, application):
        self._system = application._system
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
            self._granted_tasks.add(started_task)
            self._check_quota(started_task)

    def _check_quota(self, started_task):
        """All workers together stay within the larger quota, unless one was given up as lost."""
        system = self._system
        if system.counters["suspicions"] or not self.max_slots:
            return
        states = [worker.scheduler.state for worker in system.list_live_workers()]
        tasks = {x for state in states for x in (*state.slot_holders, *state.suspended_tasks)}
        counts = [
            min(task.spec.template.cpu_count, self.max_slots, self._first_max_slots)
            for task in tasks & self._granted_tasks | {started_task}
            if not system.checker.is_finished(task.spec.run_id)
        ]
        assert sum(counts) <= max(self.max_slots, self._first_max_slots), (
            "a start exceeds the quota"
        )
        self.counters["starts within the quota"] += 1


@contextlib.contextmanager
def apply_quotas(seed):
    """Yield the counters of the checks."""
    changes = QuotaChanges(seed)
    handle_leadership, set_task_state = (
        StoreApplication.handle_leadership,
        WorkerState.set_task_state,
    )
    count_slots = RecoveryBounds._count_slots

    def start_leader(application, is_leader):
        handle_leadership(application, is_leader)
        if is_leader:
            changes.start_enforcer(application)

    def count_permitted_slots(bounds):
        return min(count_slots(bounds), changes.max_slots or math.inf)

    def set_checked_state(state, task, task_state, *arguments):
        is_batch_start = task.state is BATCHED and sys._getframe(1).f_code.co_name == "start_batch"
        if task_state in SLOT_STATES and (task.state in QUEUE_STATES or is_batch_start):
            changes.check_start(state, task)
        set_task_state(state, task, task_state, *arguments)

    with (
        patch.object(StoreApplication, "handle_leadership", start_leader),
        patch.object(WorkerState, "set_task_state", set_checked_state),
        patch.object(RecoveryBounds, "_count_slots", count_permitted_slots),
    ):
        yield changes.counters


def simulate_quotas(seed):
    with apply_quotas(seed) as quota_counters:
        if seed % 3:
            counters = simulate_system(seed, is_dynamic=bool(seed % 2), has_limits=seed % 5 == 0)
        else:
            counters = simulate_pools(seed)
    return counters + quota_counters
