"""The system scenario under a quota that changes while workers and leaders fail."""

import collections
import math
import random
from unittest.mock import patch

from caravel.protocol.quotas import Quota, UpdateQuotas
from caravel.store.leader.quotas.claims import ClaimExchange
from caravel.store.leader.quotas.enforcer import QuotaEnforcer
from tests.simulation.pool_scenario import simulate_pools
from tests.simulation.recovery_bounds import RecoveryBounds
from tests.simulation.runner import SimulatedRunner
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

    def check_start(self, runner, spec):
        """A worker keeps within its grant, whatever its leader's view is."""
        state = runner._worker.scheduler.state
        if (run := state.runs[spec.run_id]).max_slots:
            tasks = [task for task in state.slot_holders if task.run is run]
            count = sum(min(task.spec.template.cpu_count, run.max_slots) for task in tasks)
            assert count <= run.granted_slot_count or spec.must_claim_start or spec.is_isolated
            self.counters["starts within a grant"] += 1


def simulate_quotas(seed):
    changes = QuotaChanges(seed)
    handle_leadership, execute_task = (
        StoreApplication.handle_leadership,
        SimulatedRunner.execute_task,
    )
    compute_work_s = RecoveryBounds._compute_work_s

    def start_leader(application, is_leader):
        handle_leadership(application, is_leader)
        if is_leader:
            changes.start_enforcer(application)

    def compute_limited_work_s(bounds, tasks):
        slot_count = sum(x.scheduler.state.slot_count for x in bounds._system.list_live_workers())
        return compute_work_s(bounds, tasks) * max(slot_count / (changes.max_slots or math.inf), 1)

    def execute_checked_task(runner, spec):
        changes.check_start(runner, spec)
        execute_task(runner, spec)

    with (
        patch.object(StoreApplication, "handle_leadership", start_leader),
        patch.object(SimulatedRunner, "execute_task", execute_checked_task),
        patch.object(RecoveryBounds, "_compute_work_s", compute_limited_work_s),
    ):
        if seed % 3:
            counters = simulate_system(seed, is_dynamic=bool(seed % 2), has_limits=seed % 5 == 0)
        else:
            counters = simulate_pools(seed)
    counters.update(changes.counters)
    return counters
