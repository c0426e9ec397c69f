"""Large runs keep every promise: with deferred tasks, command windows and late hints."""

from collections import Counter
from unittest.mock import patch

import pytest

from caravel.store.runs.run import ActiveRun
from tests.simulation.combined_scenario import simulate_combination
from tests.simulation.segments_scenario import simulate_segments


def test_seeds_have_no_violation():
    assert sum(simulate_segments(seed)["advanced runs"] for seed in range(8)) > 0


def test_combinations_with_a_quota_and_other_features_have_no_violation():
    counters = sum(map(simulate_combination, range(3)), Counter())
    assert counters["advanced runs"] and counters["starts within the quota"]


def test_skipped_deferred_successors_are_caught():
    decrement_counters = ActiveRun.decrement_counters

    def skip_deferred_successors(run, successors, ended_index, owner):
        return decrement_counters(
            run, () if ended_index is None else successors, ended_index, owner
        )

    with (
        patch.object(ActiveRun, "decrement_counters", skip_deferred_successors),
        pytest.raises(AssertionError, match="P3"),
    ):
        for seed in range(12):
            simulate_segments(seed)
