"""The `lowered` scenario keeps every promise, and crosses each of its limits."""

import functools
from unittest.mock import patch

import pytest

from caravel.transport.connection import Connection
from tests.simulation.lowered_limits import LOWERED_LIMITS, simulate_lowered_limits

RESEND_SEEDS = [110, 233, 7]  # A worker resends more commands than the leader's queue holds.
SEARCHED_SEEDS = [*RESEND_SEEDS, *range(300)]
QUEUE_LIMIT_NAME = "store.leader.worker_gateway.MAX_QUEUED_COMMAND_COUNT"

get_counters = functools.cache(simulate_lowered_limits)


@pytest.mark.parametrize("seed", sorted({*RESEND_SEEDS, *range(15)}))
def test_seed_has_no_violation(seed):
    assert get_counters(seed)["steps"] > 0
    assert simulate_lowered_limits(seed, LOWERED_LIMITS | {QUEUE_LIMIT_NAME: 12})["steps"] > 0


@pytest.mark.parametrize("name", LOWERED_LIMITS)
def test_limit_changes_a_history(name):
    other_limits = {key: value for key, value in LOWERED_LIMITS.items() if key != name}
    assert any(
        simulate_lowered_limits(seed, other_limits) != get_counters(seed) for seed in SEARCHED_SEEDS
    )


def test_missing_send_window_is_caught():
    missing_window = property(lambda _: False, lambda *_: None)
    with (
        patch.object(Connection, "has_send_window", missing_window, create=True),
        pytest.raises(AssertionError, match=r"liveness|recovery"),
    ):
        for seed in SEARCHED_SEEDS:
            simulate_lowered_limits(seed)
