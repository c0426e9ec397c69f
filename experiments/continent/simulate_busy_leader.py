"""Simulates four sets of the continent on 250 workers, with a leader that takes time per command.

Usage: PYTHONPATH=. python experiments/continent/simulate_busy_leader.py SECONDS_PER_COMMAND
A join and a broadcast of 8 bytes stand for each transposition.
"""

import math
import sys
from unittest.mock import patch

from benchmarks.workloads import shapes
from caravel.store.commands import Batch
from tests.simulation import environment
from tests.simulation.mix.cluster import Cluster, Leader
from tests.simulation.system_scenario import patch_global_state

COMMAND_DURATION_S = float(sys.argv[1])
SET_COUNT, WIDTH, CHAIN_LENGTH = 4, 1000, 25
LOG_LATENCY_S = 0.008


def propose_batch(leader):
    batch = Batch(proposed_at=leader._clock.now, commands=leader.queued_commands.copy())
    leader.queued_commands.clear()
    start_time = max(getattr(leader, "busy_until", 0), leader._clock.now)
    leader.busy_until = start_time + COMMAND_DURATION_S * len(batch.commands)
    leader._clock.call_at(leader.busy_until + LOG_LATENCY_S, leader._apply_batch, batch)


shape, totals, small_indices = [], [], []
for _ in range(SET_COUNT):
    splits = shapes.add_chains(shape, shapes.add_layer(shape, [[]] * WIDTH), CHAIN_LENGTH - 1)
    barrier = shapes.add_layer(shape, [splits])
    totals += shapes.add_chains(shape, shapes.add_layer(shape, [barrier] * WIDTH), CHAIN_LENGTH - 1)
    small_indices += splits + barrier
durations_s, sizes = [0.1] * len(shape), [10**6] * len(shape)
sum_count = len(shapes.add_reduction(shape, totals)) - len(sizes)
durations_s, sizes = durations_s + [0.0] * sum_count, sizes + [8] * sum_count
for index in small_indices + totals:
    sizes[index] = 8
cluster = Cluster(1)
with (
    patch_global_state(cluster, 1),
    patch.object(environment, "MAX_STEP_COUNT", math.inf),
    patch.object(Leader, "_propose_batch", propose_batch),
):
    cluster.start_nodes(3, 8, [3e8] * 250)
    cluster.message_counts.clear()
    names = list(map(str, zip(sizes, durations_s, strict=True)))
    run = cluster.submit_run(shape, durations_s, sizes, names)
    cluster.clock.run_until(lambda: run.finished_at, 200)
message_count = cluster.message_counts.total() / len(shape)
print(f"{run.finished_at - run.submitted_at:.1f} s, {message_count:.2f} messages per task")
