"""Print the CPU time of the serial steps of a 5,000-way fan-out on 1,000 simulated workers.

Usage: PYTHONPATH=src:.:experiments/claims-inside-commits python serial_path.py
Each figure is the least of the repeats, in ms. Raft and system calls are not included.
"""

import gc
import time
from collections import Counter
from types import SimpleNamespace

import simulate_mix as model

from caravel.store.leader.delegations import DelegationRelay
from caravel.store.leader.hints.shard_hints import ShardHints
from caravel.worker.scheduling.placement import Placer

WIDTH, WORKER_COUNT, REPEAT_COUNT = 5000, 1000, 6
times_s = Counter()


def time_method(cls, name):
    method = getattr(cls, name)

    def call_method(*arguments):
        start_time = time.perf_counter()
        result = method(*arguments)
        times_s[name] += time.perf_counter() - start_time
        return result

    setattr(cls, name, call_method)


def measure_interval(duration_s):
    times_s.clear()
    model.clock.run_for(duration_s)
    return times_s.copy()


def main():
    gc.disable()
    time.time = time.monotonic = lambda: model.clock.now
    time_method(model.ShardState, "apply_batch")
    time_method(model.WorkerGateway, "handle_effects")  # It includes `build_offer`.
    time_method(ShardHints, "build_offer")
    time_method(Placer, "place_offer")
    time_method(DelegationRelay, "relay_delegations")
    model.leaders.append(model.Leader(0, 1, 0.001))
    options = SimpleNamespace(link_rate=1000, slots=8)
    for worker_id in (f"host-{index}:1/a" for index in range(WORKER_COUNT)):
        link = SimpleNamespace(send_idle_at=0.0, receive_idle_at=0.0)
        model.workers[worker_id] = model.Worker(worker_id, link, options)
    workflow = SimpleNamespace(
        shape=[[], *[[0]] * WIDTH, list(range(1, WIDTH + 1))],
        durations_s=[1.0] * (WIDTH + 2),
        sizes=[15_000] + [8] * (WIDTH + 1),
        has_steps=False,
    )
    arrival = SimpleNamespace(build_workflow=lambda: workflow, user="user")
    samples = {"fan-out": [], "join": []}
    for run_index in range(REPEAT_COUNT):
        model.clock.run_for(1)
        model.submit_run(arrival, run_index)
        model.clock.run_for(0.5)
        for counters in samples.values():
            counters.append(measure_interval(1))
    for phase, counters in samples.items():
        print(phase, {key: round(1e3 * min(x[key] for x in counters), 1) for key in counters[0]})


if __name__ == "__main__":
    main()
