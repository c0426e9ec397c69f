"""Which machines `benchmarks.scale_out --fault stop-machines` stops, and the delays it reports."""

import random
from types import SimpleNamespace

import pytest

from benchmarks.fleet.outages import plan_outages
from benchmarks.harness.load import RunOutcome
from benchmarks.harness.table_figures import summarize_outages


@pytest.mark.parametrize("store_count", [3, 4, 5, 24, 26])
def test_a_fifth_of_the_workers_and_at_most_one_replica_per_shard_stop(store_count):
    outages = plan_outages({"worker": 250, "store": store_count}, 100, random.Random(0))
    assert sum(role == "worker" for role, _ in outages) == 50
    assert sum(role == "store" for role, _ in outages) == store_count // 3
    for shard_index in range(store_count):
        indices = [(shard_index + offset) % store_count for offset in range(3)]
        assert sum(("store", index) in outages for index in indices) <= 1


def test_delays_are_those_of_the_runs_active_at_each_outage():
    runs = [(1, 2), (18, 9), (20.5, 5), (40, 30), (69, 4)]
    measurement = SimpleNamespace(
        start_time=1000,
        outage_times={"worker": 1020, "store": 1071},
        outcomes=[
            RunOutcome(arrival_s, "user", "shape", latency_s) for arrival_s, latency_s in runs
        ],
        references=SimpleNamespace(ideal_latencies_s=[2] * len(runs)),
    )
    figures = summarize_outages(measurement)
    assert {role: (row["run_count"], row["max"]) for role, row in figures.items()} == {
        "worker": (2, 7),
        "store": (1, 2),
    }
