"""The transitions of a task with two attempts."""

import pytest

from caravel.protocol.late_attempt_messages import StopAttempt
from caravel.protocol.plan import ConcurrencyLimit
from caravel.protocol.tasks import AttemptFailure
from caravel.protocol.worker_messages import FailAttempt, KeepAttempt, StartSecondAttempt
from caravel.store.runs.usage import compute_run_usage
from tests.run_driver import RunDriver

JOIN = [[], [], [0, 1]]
ELAPSED_S, LIMIT_S = 5.0, 2.0


class Driver(RunDriver):
    def __init__(self, inputs=JOIN, is_speculative=True, **fields):
        super().__init__(inputs, is_speculative=is_speculative, **fields)
        self.context.now = 100.0
        self.epochs = {"first": self.claim_task("first", 0).epoch}

    def repeat_task(self, worker_id="second", task_index=0, budget_s=100.0, first_id="first"):
        fields = task_index, self.epochs[first_id], first_id, ELAPSED_S, LIMIT_S, budget_s
        if specs := self.apply_command(StartSecondAttempt, worker_id, *fields).specs:
            self.epochs[worker_id] = specs[0].epoch
        return specs[0] if specs else None

    def commit_attempt(self, worker_id):
        return self.commit_task(worker_id, 0, worker_id.encode(), self.epochs[worker_id])

    def keep_attempt(self, worker_id, is_confirmation=True):
        fields = 0, self.epochs[worker_id], is_confirmation
        return self.apply_command(KeepAttempt, worker_id, *fields).is_confirmed

    def report_failure(self, worker_id, kind):
        failure = AttemptFailure(kind, "OSError", "", log_text=worker_id)
        self.apply_command(FailAttempt, worker_id, 0, self.epochs[worker_id], failure)

    def list_stopped_workers(self):
        return [worker_id for worker_id, x in self.context.outbox if type(x) is StopAttempt]


both_orders = pytest.mark.parametrize(
    ("winner", "loser"), [("first", "second"), ("second", "first")]
)


@both_orders
@pytest.mark.parametrize("has_snapshot", [False, True])
def test_first_commit_wins_and_fires_the_join_once(winner, loser, has_snapshot):
    driver = Driver()
    driver.commit_task("other", 1)
    spec = driver.repeat_task()
    assert (spec.excluded_worker_ids, spec.second_attempt_limit_s) == (("first",), LIMIT_S)
    if has_snapshot:
        driver.restore_snapshot()
    assert [spec.task_index for spec in driver.commit_attempt(winner).specs] == [2]
    assert driver.list_stopped_workers() == [loser]
    result = driver.commit_attempt(loser)
    assert result.is_output_rejected and not (result.specs or result.handles)
    assert driver.record.outputs[0].digest == winner.encode()


@both_orders
def test_one_attempt_is_confirmed_and_the_other_cannot_commit(winner, loser):
    driver = Driver()
    driver.repeat_task()
    assert driver.keep_attempt(winner)
    assert driver.list_stopped_workers() == [loser]
    assert not driver.keep_attempt(loser)
    assert driver.commit_attempt(loser).committed_index is None
    assert driver.repeat_task("third", first_id=winner) is None
    assert driver.keep_attempt(winner)  # A repeated command, or another file.
    assert driver.commit_attempt(winner).committed_index == 0


@both_orders
@pytest.mark.parametrize("kind", ["exception", "timeout", "crash", "declined", "serialization"])
@pytest.mark.parametrize("allows_failure", [False, True])
def test_failure_beside_another_attempt_spends_no_retry(winner, loser, kind, allows_failure):
    driver = Driver(retries=0, allows_failure=allows_failure)
    driver.repeat_task()
    driver.report_failure(loser, kind)
    assert not driver.record.task_failures and driver.record.assignments[0].owner == winner
    assert [log.text for log in driver.record.logs] == [loser]
    driver.report_failure(winner, "exception")
    assert [item.is_allowed for item in driver.record.task_failures] == [allows_failure]


@both_orders
def test_loss_of_one_worker_leaves_the_other_attempt(winner, loser):
    driver = Driver()
    driver.repeat_task()
    driver.restore_snapshot()
    driver.table.release_worker(loser)
    assert driver.record.assignments[0].owner == winner
    assert not driver.keep_attempt(loser)
    assert driver.commit_attempt(winner).committed_index == 0


def test_takeover_of_a_confirmed_attempt_can_be_repeated():
    driver = Driver()
    assert driver.keep_attempt("first")
    driver.table.release_worker("first")
    driver.epochs["next"] = driver.claim_task("next", 0).epoch
    assert driver.repeat_task(first_id="next")


@pytest.mark.parametrize(("winner", "expected_s"), [("first", 1.5), ("second", ELAPSED_S + 1.5)])
def test_stopped_attempt_counts_as_usage(winner, expected_s):
    driver = Driver(cpu_count=2)
    driver.repeat_task()
    driver.context.now += 1.5
    driver.commit_attempt(winner)
    assert compute_run_usage(driver.record).slot_s == 2 * expected_s


def test_task_gets_three_second_attempts_at_most_and_one_at_a_time():
    driver = Driver()
    for _ in range(3):
        assert driver.repeat_task()
        assert driver.repeat_task("third") is driver.repeat_task("third", first_id="second") is None
        driver.keep_attempt("first", is_confirmation=False)
    assert driver.repeat_task() is None


def test_lost_attempt_uses_up_a_small_budget():
    driver = Driver()
    assert driver.repeat_task(budget_s=0.0)
    driver.context.now += LIMIT_S
    driver.keep_attempt("first", is_confirmation=False)
    assert driver.repeat_task(budget_s=2 * LIMIT_S - 0.1) is None
    assert driver.repeat_task(budget_s=2 * LIMIT_S)


@pytest.mark.parametrize("is_speculative", [None, False])
def test_task_without_the_option_gets_no_second_attempt(is_speculative):
    assert Driver(is_speculative=is_speculative).repeat_task() is None


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_second_attempt_needs_and_keeps_a_permit(has_snapshot):
    shape = [[], [], [1], [1]]
    driver = Driver(shape, is_checkpoint=True, concurrency_limit=ConcurrencyLimit("f", 2))
    assert driver.repeat_task() is None
    driver = Driver(shape, is_checkpoint=True, concurrency_limit=ConcurrencyLimit("f", 3))
    assert driver.repeat_task()
    if has_snapshot:
        driver.restore_snapshot()
    driver.commit_task("other", 1)
    assert driver.record.assignments.keys() == {0, 2}
    driver.commit_attempt("second")
    assert driver.record.assignments.keys() == {2, 3}
