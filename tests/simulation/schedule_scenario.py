"""Schedules under replica faults, clock steps, new versions, repeated requests and a revocation.

The production `ScheduleRunner` fires them. There are no workers: a client cancels and deletes runs.
"""

import collections
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

from caravel.protocol.client_messages import DeleteRun, PutUser, UserInfo
from caravel.protocol.errors import CaravelError, ClusterOverloadedError
from caravel.protocol.identifiers import compute_content_blob_id
from caravel.protocol.schedules import compute_first_time
from caravel.store.commands import CancelActiveRun
from caravel.store.leader import schedule_runner
from caravel.store.pipelines import runs, schedule_queue
from caravel.store.pipelines.commands import PutPipeline
from tests.pipeline_support import build_definition, build_run_operation
from tests.run_driver import build_plan, build_template
from tests.simulation import system_scenario
from tests.simulation.environment import Process
from tests.simulation.replica_faults import ReplicaFaults
from tests.simulation.store import StoreApplication, upload_blob

START_TIME = 1_800_000_000
OUTAGE_DURATION_S = 2
CATCH_UP_TIMEOUT_S = 200
# By pipeline, the periods from which each version draws that of its schedule.
PERIODS_S = {"constant": [1], "changing": [1, 2, 3], "revoked": [2]}


class SimulatedTask:
    """Runs a coroutine that awaits only `PendingOutcome`, in place of an asyncio task."""

    def __init__(self, coroutine):
        self._coroutine = coroutine

    def add_done_callback(self, callback):
        self._callback = callback
        self._resume(None)

    def cancel(self):
        self._coroutine.close()

    def _resume(self, outcome):
        try:
            self._coroutine.send(outcome)(self._resume)
        except StopIteration:
            self._callback(self)


class PendingOutcome:
    def __init__(self, store, operation):
        self._execute = partial(store.execute_operation, operation)

    def __await__(self):
        if isinstance(outcome := (yield self._execute), CaravelError):
            raise outcome
        return outcome


class ScheduleStore(StoreApplication):
    """Stands in for the runner's clocks, batcher and submissions."""

    def handle_leadership(self, is_leader):
        super().handle_leadership(is_leader)
        if not is_leader:
            self.runner.close()
            return
        clocks = SimpleNamespace(get_time=self.get_time, close=lambda: None)
        batcher = SimpleNamespace(execute_operation=partial(PendingOutcome, self))
        self.runner = schedule_runner.ScheduleRunner(self.state.pipelines, clocks, batcher, self)

    def get_time(self, client_time=None):
        system, own_index = self._system, self._replica.replica_index
        times = [
            system.read_clock(replica.replica_index)
            for replica in system.shard.replicas
            if replica.replica_index == own_index or replica.core
        ]
        return schedule_queue.compute_majority_time(times, len(system.shard.replicas), client_time)

    async def submit_run(self, principal, request, issue_token, source):
        if self._clock.draw_boolean(self._system.refusal_rate):
            raise ClusterOverloadedError("the shard is overloaded")
        return await PendingOutcome(self, build_run_operation(request, source))

    def _handle_tick(self, gateway):
        if gateway is self.gateway:
            self.runner.start_due_firings()
        super()._handle_tick(gateway)

    def register_pipeline(self, definition, receipts, on_outcome):
        """As in production, another step may enter the log after the time is read."""
        if self.gateway is None or (now := self.get_time(self._system.read_clock(None))) is None:
            return
        gateway, runner = self.gateway, self.runner
        first_time = compute_first_time(definition.schedule, "UTC", int(now))

        def handle_outcome(outcome):
            runner.update_pipeline(definition.name)
            on_outcome(outcome)

        def log_registration():
            if gateway is self.gateway:
                operation = PutPipeline(definition, definition.user, receipts, first_time)
                self.execute_operation(operation, handle_outcome)

        self._replica.process.call_later(self._clock.random.expovariate(3), log_registration)


class ScheduleChecker:
    def __init__(self, system):
        self.run_ids = []
        self.pipelines = {}
        self._system = system
        self._states = {}
        self._run_times = collections.defaultdict(set)
        self._first_time = None

    def check_entry(self, index, store, effects):
        state = store.save_snapshot()
        if index in self._states:
            assert state == self._states[index], f"safety: replicas diverge at {index=}"
            return
        self._states[index] = state
        for run_id in effects.added_run_ids:
            self._check_run(store.get_record(run_id).header)
        self.pipelines = dict(store.state.pipelines.pipelines)
        disks = [replica.disk for replica in self._system.shard.machines]
        for name, pipeline in self.pipelines.items():
            is_disjoint = self._run_times[name].isdisjoint(pipeline.missed_times)
            assert is_disjoint, "a time has run, and is listed as missed"
            for blob_id in pipeline.definition.plan.stored_blob_ids:
                assert any(blob_id in disk.blob_ids for disk in disks), "a pipeline's code is lost"
        if pipeline := self.pipelines.get("constant"):
            self._first_time = self._first_time or pipeline.next_run_at - self._count_times(
                pipeline
            )
            expected = pipeline.next_run_at - self._first_time
            assert self._count_times(pipeline) == expected, "a time has neither run nor is missed"

    def _count_times(self, pipeline):
        return len(self._run_times[pipeline.definition.name]) + pipeline.missed_count

    def _check_run(self, header):
        name, time = header.pipeline.name, header.pipeline.scheduled_at
        assert time not in self._run_times[name], "a scheduled time has two runs"
        assert time <= self._system.max_time + self._system.clock.now, "a run starts early"
        assert not (name in self.pipelines and self.pipelines[name].is_revoked), (
            "a revoked schedule fires"
        )
        self._run_times[name].add(time)
        self.run_ids.append(header.run_id)
        self._system.counters["scheduled runs"] += 1


class ScheduleSystem(system_scenario.System):
    def __init__(self, seed):
        with patch.object(system_scenario, "StoreApplication", ScheduleStore):
            super().__init__(seed)
        self.checker = ScheduleChecker(self)
        self.refusal_rate = self.clock.random.choice([0, 0, 0.1])
        self.base_time = self.max_time = START_TIME  # Of the correct clocks, at the time 0.
        self.errors_s = {}  # By replica index. At most one clock is wrong.
        self.faults = Process(self.clock)
        self._client = Process(self.clock)

    def read_clock(self, replica_index):
        return self.base_time + self.clock.now + self.errors_s.get(replica_index, 0)

    def step_clocks(self):
        random, replica_count = self.clock.random, len(self.shard.replicas)
        if self.clock.draw_boolean(0.4):
            self.base_time += random.uniform(-5, 12)
            self.max_time = max(self.max_time, self.base_time)
        elif replica_count >= 3:
            self.errors_s = {random.randrange(replica_count): random.choice([-1e6, -3, 3, 500])}
        self.counters["clock steps"] += 1
        self.faults.call_later(random.expovariate(0.5), self.step_clocks)

    def register_version(self, name):
        random, outcomes = self.clock.random, []
        blob_id = compute_content_blob_id(b"code %d" % random.randrange(4))
        definition = build_definition(
            name,
            random.randbytes(4),
            user=name,
            schedule=f"*/{random.choice(PERIODS_S[name])} * * * * *",
            plan=build_plan([[]], [build_template(function_blob_id=blob_id)]),
        )

        def upload_code():
            if None not in outcomes and not (outcomes and name == "revoked"):
                upload_blob(self, "client", self._client, blob_id, send_registration)

        def send_registration(receipts):
            self.call_leaders("register_pipeline", definition, receipts, outcomes.append)
            self._client.call_later(1.0, upload_code)

        upload_code()
        self.faults.call_later(random.expovariate(0.4), self.register_version, name)

    def call_leaders(self, method_name, *arguments):
        for leader in self.shard.get_leaders():
            method = getattr(leader.application, method_name)
            self.network.send("client", leader.index, leader.process.run_step, method, *arguments)

    def send_operation(self, operation):
        self.call_leaders("execute_operation", operation, lambda outcome: None)

    def remove_runs(self):
        """Only its pipeline then references a blob."""
        while self.checker.run_ids:
            self.send_operation(CancelActiveRun(run_id := self.checker.run_ids.pop(), "user"))
            self._client.call_later(0.3, self.send_operation, DeleteRun(run_id))
        self._client.call_later(0.3, self.remove_runs)


def _run_scenario(system):
    clock, checker = system.clock, system.checker
    for name in PERIODS_S:
        system.register_version(name)
    system.remove_runs()
    system.faults.call_later(clock.random.uniform(0, 15), system.step_clocks)
    revocation = PutUser(UserInfo("revoked", "user", "revoked", True))
    clock.call_later(clock.random.uniform(3, 10), system.send_operation, revocation)
    faults = ReplicaFaults(system.shard, mean_intervals_s=(0.5, 2.0))
    clock.run_for(system_scenario.FAULT_DURATION_S)
    faults.stop()
    system.faults.is_alive = False
    system.network.stop_faults()
    system.collection_rate = system.refusal_rate = 0
    end_time = system.max_time + clock.now

    def have_schedules_caught_up():
        return {"constant", "changing"} <= checker.pipelines.keys() and all(
            item.is_revoked or (item.last_run and item.last_run.scheduled_at > end_time)
            for item in checker.pipelines.values()
        )

    assert clock.run_until(have_schedules_caught_up, CATCH_UP_TIMEOUT_S), "liveness: no firing"
    system.counters["missed times"] = sum(x.missed_count for x in checker.pipelines.values())


def simulate_schedules(seed):
    system = ScheduleSystem(seed)
    system.shard.start_replicas()
    draw_bytes = system.clock.random.randbytes
    with (
        system_scenario.patch_global_state(system, seed),
        patch.multiple(
            schedule_runner,
            asyncio=SimpleNamespace(create_task=SimulatedTask),
            generate_run_id=lambda shard_index: "00" + draw_bytes(13).hex(),
            RETRY_DELAY_S=1.5,
        ),
        patch.multiple(
            schedule_queue, OUTAGE_DURATION_S=OUTAGE_DURATION_S, MAX_SKIPPED_TIME_COUNT=4
        ),
        patch.object(runs, "os", SimpleNamespace(urandom=draw_bytes)),
    ):
        _run_scenario(system)
    system.counters["steps"] = system.clock.step_count
    return system.counters
