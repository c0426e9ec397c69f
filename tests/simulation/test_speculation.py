"""When second attempts start and what they cost, and the bugs that their scenario finds."""

import random
from unittest.mock import patch

import pytest

from caravel.store.runs import second_attempts
from tests.simulation.__main__ import run_seed
from tests.simulation.mix.cluster import Cluster
from tests.simulation.system_scenario import patch_global_state

TASK_S, HANG_S = 0.5, 3000.0


def simulate_fan_in(durations_s, hung_indices=(), is_speculative=True):
    """Return the run's duration, its slot time, and the count of second attempts."""
    cluster, count = Cluster(0), len(durations_s)
    cluster.is_speculative = is_speculative
    with patch_global_state(cluster, 0):
        cluster.start_nodes(1, 8, [3e8] * 8)
        shape, names = [[]] * count + [list(range(count))], ["read"] * count + ["join"]
        run = cluster.submit_run(shape, [*durations_s, 0.0], [8] * (count + 1), names)
        run.draw_stall_s = lambda spec: (
            HANG_S * (spec.task_index in hung_indices and not spec.second_attempt_limit_s)
        )
        assert cluster.clock.run_until(lambda: run.finished_at, 200)
    return run.finished_at - run.submitted_at, run.slot_s, cluster.attempt_counts["second"]


@pytest.mark.parametrize(
    ("task_count", "hung_count", "max_duration_s"),
    [(2, 1, 3), (20, 3, 5), (60, 30, 10), (600, 6, 10)],
)
def test_hung_attempts_do_not_decide_the_end(task_count, hung_count, max_duration_s):
    hung_indices = random.Random(0).sample(range(task_count), hung_count)
    duration_s, _, second_count = simulate_fan_in([TASK_S] * task_count, hung_indices)
    assert duration_s < max_duration_s and second_count == hung_count


@pytest.mark.parametrize(
    "draw_duration_s",
    [
        lambda generator: 60 if generator.random() < 0.005 else TASK_S,
        lambda generator: generator.choice([0.01] * 19 + [20]),
        lambda generator: generator.lognormvariate(-0.5, 1.2),
    ],
    ids=["dense_tiles", "mostly_empty_tiles", "lognormal"],
)
def test_long_tasks_cost_at_most_three_percent(draw_duration_s):
    generator = random.Random(1)
    durations_s = [draw_duration_s(generator) for _ in range(600)]
    _, expected_s, count = simulate_fan_in(durations_s, is_speculative=None)
    _, slot_s, second_count = simulate_fan_in(durations_s)
    assert count == 0 < second_count and slot_s <= 1.03 * expected_s


def test_dense_tile_of_a_small_run_costs_one_short_attempt():
    durations_s = [TASK_S] * 9 + [30]
    _, slot_s, second_count = simulate_fan_in(durations_s)
    assert second_count == 1 and slot_s < sum(durations_s) + 2


def confirm_both_attempts():
    def is_current(run, *arguments):
        return run.ownership.is_current_execution(*arguments)

    def keep_attempt(*arguments):
        pass

    return patch.multiple(second_attempts, keep_attempt=keep_attempt, _is_owners_attempt=is_current)


def test_seeded_bug_is_caught():
    with confirm_both_attempts():
        errors = (run_seed("speculation", seed)[2] for seed in range(1000))
        assert any("P2: two attempts were confirmed" in error for error in errors if error)
