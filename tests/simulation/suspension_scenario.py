"""The system scenario with runs of several users and priorities, whose tasks are suspended."""

import contextlib
import math
import random
from dataclasses import dataclass, field
from unittest.mock import patch

from msgspec.structs import replace

from caravel.protocol import suspensions as suspension_rules
from caravel.protocol.limits import MIB
from caravel.worker.scheduling import suspension_policy, suspensions
from caravel.worker.scheduling.tasks import SUSPENDED
from tests.simulation import system_scenario, worker
from tests.simulation.runner import SimulatedRunner
from tests.simulation.system_scenario import Client, System, simulate_system
from tests.simulation.workload import Workload, _draw_tasks

STOP_DELAY_S = 0.002
# A due task waits for a tick, then for other tasks to stop, and after a refusal for one more tick.
MAX_OVERDUE_TICK_COUNT = 3


@dataclass(eq=False)
class Execution:
    spec: object
    timers: list = field(default_factory=list)  # Each has its due time, callback and arguments.
    stopped_at: float | None = None
    generation: int = 0  # Each suspension invalidates the earlier timers.
    overdue_tick_count: int = 0


class SuspendingRunner(SimulatedRunner):
    """A suspended task makes no progress."""

    refusal_probability = 0.0

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.executions = {}  # By the `id` of their spec.
        self._release_data, self.release_run = self.release_run, self._release_run

    def execute_task(self, spec):
        execution = self.executions[id(spec)] = Execution(spec)

        def add_timer(delay_s, *call):
            execution.timers.append((self._clock.now + delay_s, *call))

        with patch.object(self._worker.process, "call_later", add_timer):
            super().execute_task(spec)
        self._start_timers(execution)

    def _start_timers(self, execution):
        for timer in execution.timers:
            arguments = execution, execution.generation, timer
            self._worker.process.call_later(timer[0] - self._clock.now, self._run_timer, *arguments)

    def _run_timer(self, execution, generation, timer):
        if generation == execution.generation:
            execution.timers.remove(timer)
            if not execution.timers and self.executions.get(id(execution.spec)) is execution:
                del self.executions[id(execution.spec)]
            timer[1](*timer[2:])

    def suspend_task(self, spec):
        assert spec.template.is_preemptible, "a task with preemptible=False is suspended"
        execution = self.executions.get(id(spec))
        self._worker.process.call_later(STOP_DELAY_S, self._stop_executor, spec, execution)

    def _stop_executor(self, spec, execution):
        if execution is None or self._clock.draw_boolean(self.refusal_probability):
            self._system.counters["refused suspensions"] += 1
            self.events.handle_suspension(spec, False)
        elif execution.timers:
            self._system.counters["suspensions"] += 1
            execution.stopped_at, execution.overdue_tick_count = self._clock.now, 0
            execution.generation += 1
            self.events.handle_suspension(spec, True)

    def resume_task(self, spec):
        execution = self.executions[id(spec)]
        duration_s, execution.stopped_at = self._clock.now - execution.stopped_at, None
        execution.timers = [(time + duration_s, *call) for time, *call in execution.timers]
        self._start_timers(execution)

    def _release_run(self, run_id):
        """As in `SimulatedRunner`, its tasks end by themselves, and the scheduler ignores that."""
        for execution in self.list_stopped_executions():
            if execution.spec.run_id == run_id:
                self._system.counters["released suspensions"] += 1
                self.resume_task(execution.spec)
        self._release_data(run_id)

    def list_stopped_executions(self):
        return [item for item in self.executions.values() if item.stopped_at is not None]


class CheckedWorker(worker.Worker):
    def _validate_state(self):
        super()._validate_state()
        tasks = self.scheduler.state.suspended_tasks
        stopped_ids = {id(item.spec) for item in self.runner.list_stopped_executions()}
        assert stopped_ids == {id(task.spec) for task in tasks}, "a stopped task is forgotten"
        assert all(task.state is SUSPENDED for task in tasks)

    def _handle_tick(self):
        super()._handle_tick()
        for task in self.scheduler.state.suspended_tasks:
            execution = self.runner.executions[id(task.spec)]
            assert task.resume_due_at <= execution.stopped_at + suspension_policy.MAX_SUSPENSION_S
            execution.overdue_tick_count += self._clock.now > task.resume_due_at
            assert execution.overdue_tick_count <= MAX_OVERDUE_TICK_COUNT, "a task starves"

    def kill(self, closes_connections):
        self._system.counters["lost suspensions"] += len(self.scheduler.state.suspended_tasks)
        super().kill(closes_connections)


class SmallSystem(System):
    def start_nodes(self):
        del self.worker_nodes[2:]
        super().start_nodes()


class CompetingWorkload(Workload):
    def __init__(self, generator):
        super().__init__(generator, _draw_tasks(generator, 10), generator.choice("ab"))
        self.header.priority = generator.choice([0, 0, 1])
        if generator.random() < 0.5:
            for task in self.tasks:
                task.duration_s = generator.uniform(0.2, 2)

    def _build_template(self, task, blob_id):
        template = super()._build_template(task, blob_id)
        memory_size = 30 * MIB * (task.index % 3 == 1)
        return replace(template, is_preemptible=task.index % 5 != 4, memory_size=memory_size)


@contextlib.contextmanager
def accept_suspensions(refusal_probability=0.0):
    with (
        patch.object(worker, "SimulatedRunner", SuspendingRunner),
        patch.object(system_scenario, "Worker", CheckedWorker),
        patch.object(SuspendingRunner, "refusal_probability", refusal_probability),
    ):
        yield


def simulate_suspensions(seed):
    """The thresholds are so low that short tasks are suspended, and use up their credit."""
    generator = random.Random(seed)
    max_suspension_s, margin_s = generator.choice([0.2, 3.0]), 0.01
    with (
        accept_suspensions(generator.choice([0, 0.3])),
        patch.multiple(system_scenario, Workload=CompetingWorkload, System=SmallSystem),
        patch.object(system_scenario, "Client", lambda system: [Client(system), Client(system)]),
        patch.object(suspension_rules, "MIN_URGENCY_LEAD", generator.choice([0.01, 0.8])),
        patch.multiple(suspensions, MAX_SUSPENSION_S=max_suspension_s, CREDIT_MARGIN_S=margin_s),
        patch.multiple(
            suspension_policy,
            MIN_REMAINING_S=generator.choice([0.01, 0.1]),
            INITIAL_CREDIT_S=generator.choice([0.1, math.inf]),
            MAX_SUSPENSION_S=max_suspension_s,
            CREDIT_MARGIN_S=margin_s,
            OVERRUN_FACTOR=generator.choice([0.1, 2]),
        ),
    ):
        return simulate_system(seed, generator.random() < 0.5, generator.random() < 0.2)
