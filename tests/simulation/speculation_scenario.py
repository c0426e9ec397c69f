"""The system scenario with speculative tasks, whose attempts stall and confirm their writes."""

import math
import random
from collections import defaultdict
from dataclasses import dataclass, field
from unittest.mock import patch

from msgspec.structs import replace

from tests.simulation import system_scenario, worker
from tests.simulation.promises import PromiseChecker
from tests.simulation.runner import SimulatedRunner
from tests.simulation.system_scenario import FAULT_DURATION_S, simulate_system
from tests.simulation.workload import Workload

STALL_PROBABILITY = 0.2
STALL_RANGES_S = (1, 2), (1, 8)  # After a short one, both attempts end at about the same time.
MAX_SECOND_ATTEMPT_COUNT = 3  # From docs/stalled-tasks.md, so that the product cannot relax it.


def is_speculative(task):
    return task.index % 4 != 3


def is_writer(task):
    return task.index % 2 == 0


@dataclass(eq=False)
class Attempt:
    spec: object
    worker_id: str
    epoch: int
    started_at: float
    finished_at: float = math.inf
    is_stopped: bool = False
    # When it sent each confirmation that was granted, and the commit that won.
    granted_times: list[float] = field(default_factory=list)


class SpeculativeWorkload(Workload):
    def _build_template(self, task, blob_id):
        return replace(super()._build_template(task, blob_id), is_speculative=is_speculative(task))


class StallingRunner(SimulatedRunner):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._attempts = {}  # The running ones, by the `id` of their spec.

    def execute_batch(self, specs):
        return 0

    def get_function_time_s(self, spec):
        attempt = self._attempts.get(id(spec))
        return self._clock.now - attempt.started_at if attempt else 0.0

    def stop_task(self, spec):
        if attempt := self._attempts.pop(id(spec), None):
            attempt.is_stopped = True
            self._system.counters["stopped attempts"] += 1
        return attempt is not None

    def _record_execution(self, spec):
        task = super()._record_execution(spec)
        attempt = Attempt(spec, self._worker.worker_id, spec.epoch, self._clock.now)
        self._attempts[id(spec)] = attempt
        self._system.checker.record_attempt(attempt, task)
        return task

    def _finish_execution(self, spec, task):
        if (attempt := self._attempts.get(id(spec))) is None:
            return
        can_stall = is_speculative(task) and self._clock.now < FAULT_DURATION_S
        is_stalled = can_stall and self._clock.draw_boolean(STALL_PROBABILITY)
        delay_s = (
            self._clock.random.uniform(*self._clock.random.choice(STALL_RANGES_S)) * is_stalled
        )
        self._worker.process.call_later(delay_s, self._write_file, attempt, task)

    def _write_file(self, attempt, task):
        def handle_answer(is_confirmed):
            self._system.counters["confirmations" if is_confirmed else "refused writes"] += 1
            if is_confirmed:
                self._system.checker.record_grant(attempt, requested_at)
                delay_s = self._clock.random.choice([0, 0, 2 * (requested_at < FAULT_DURATION_S)])
                self._worker.process.call_later(delay_s, self._return_output, attempt, task)
            else:
                self.stop_task(attempt.spec)

        requested_at = self._clock.now
        if is_speculative(task) and is_writer(task) and not attempt.is_stopped:
            self.events.confirm_run(attempt.spec, handle_answer)
        else:
            self._return_output(attempt, task)

    def _return_output(self, attempt, task):
        if not attempt.is_stopped:
            del self._attempts[id(attempt.spec)]
            attempt.finished_at = self._clock.now
            super()._finish_execution(attempt.spec, task)


class SpeculationChecker(PromiseChecker):
    def __init__(self, system):
        super().__init__(system)
        self._attempts = defaultdict(list)  # By run ID and task index, without restores.

    def record_attempt(self, attempt, task):
        spec = attempt.spec
        if spec.expected_digest is None:
            self._attempts[spec.run_id, spec.task_index].append(attempt)
        if spec.second_attempt_limit_s:
            assert is_speculative(task), "exactly once: a second attempt without the option"
            task.execution_count -= 1  # So `check_execution_counts` bounds all the others.
            self._system.counters["second attempts"] += 1

    def record_grant(self, attempt, requested_at):
        """Of two attempts that have overlapped before their requests, only one succeeds."""
        attempt.granted_times.append(requested_at)
        for other in self._attempts[attempt.spec.run_id, attempt.spec.task_index]:
            if (other.worker_id, other.epoch) != (attempt.worker_id, attempt.epoch):
                assert not (
                    other.started_at < requested_at
                    and any(attempt.started_at < time for time in other.granted_times)
                ), "P2: two attempts were confirmed"

    def _check_tasks(self, workload, record):
        graph = self._graphs.get(workload.run_id)
        for index, task in enumerate(graph.tasks if graph else ()):
            key, commit = (workload.run_id, index), record.commits[index]
            if commit and not self._digests.get(key):
                self._check_winner(task, self._attempts[key], commit)
        super()._check_tasks(workload, record)

    def _check_winner(self, task, attempts, commit):
        """It is the latest ordinary attempt, or a second one since."""
        [winner] = [
            item
            for item in attempts
            if (item.worker_id, item.finished_at) == (commit.worker_id, commit.started_at)
        ]
        self.record_grant(winner, winner.finished_at)
        epochs = [item.epoch for item in attempts if not item.spec.second_attempt_limit_s]
        assert winner.epoch >= max(epochs), "an older execution won"
        second_epochs = {item.epoch for item in attempts if item.spec.second_attempt_limit_s}
        assert len(second_epochs) <= MAX_SECOND_ATTEMPT_COUNT, "a task is repeated without end"
        self._system.counters["second attempts that won"] += winner.epoch in second_epochs
        task.latest_execution = winner.epoch, winner.worker_id


def simulate_speculation(seed):
    generator = random.Random(seed)
    with (
        patch.object(worker, "SimulatedRunner", StallingRunner),
        patch.multiple(
            system_scenario, Workload=SpeculativeWorkload, PromiseChecker=SpeculationChecker
        ),
        # The runs are small, so the real share would allow each of them one lost attempt.
        patch("caravel.store.leader.speculation.BUDGET_SHARE", generator.choice([0.03, 10])),
    ):
        return simulate_system(seed, generator.random() < 0.5, generator.random() < 0.3)
