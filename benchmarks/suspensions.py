"""The latency of small runs while long tasks hold every slot, beside that on the idle cluster.

Tasks count steps of 10 ms, so they make no progress while they are stopped.
"""

import argparse
import dataclasses
import time

import caravel

WORKER_COUNT, SLOTS_PER_WORKER = 8, 4
SLOT_COUNT = WORKER_COUNT * SLOTS_PER_WORKER
STEP_S = 0.01


@dataclasses.dataclass(frozen=True)
class Case:
    width: int = 6
    stage_count: int = 5
    task_s: float = 0.1
    options: dict = dataclasses.field(default_factory=dict)
    user: str = "analyst"
    priority: int = 0
    has_joins: bool = False  # Each task reads the whole previous stage.
    long_task_count: int = 3 * SLOT_COUNT
    long_cpus: int = 1
    delay_s: float = 2.0  # From the long run's submission.


CASES = {
    "chains": Case(),
    "one_wave": Case(long_task_count=SLOT_COUNT),
    "early": Case(delay_s=0.5),
    "wide": Case(width=64, stage_count=2),
    "very_wide": Case(width=320, stage_count=1),
    "joins": Case(width=12, has_joins=True),
    "cpus": Case(options={"cpus": 4}),
    "long_cpus": Case(long_task_count=3 * WORKER_COUNT, long_cpus=4),
    "memory": Case(options={"memory": "100MiB"}),
    "same_user": Case(user="batch"),
    "priority": Case(user="batch", priority=10, width=64, stage_count=2, task_s=0.5),
    "slow_tasks": Case(stage_count=1, task_s=3.0),
    "no_ops": Case(width=1000, stage_count=1, task_s=0.0),
}


def count_steps(duration_s, step_s):
    for _ in range(round(duration_s / step_s)):
        time.sleep(step_s)


@caravel.task
def train_model(index):
    count_steps(300, 10 * STEP_S)


def process_tile(duration_s, *inputs):
    count_steps(duration_s, STEP_S)
    return max(inputs) + 1


def measure_small_run(client, case):
    task, nodes = caravel.task(process_tile, **case.options), [0] * case.width
    for _ in range(case.stage_count):
        nodes = [task.bind(case.task_s, *(nodes if case.has_joins else [x])) for x in nodes]
    start_time = time.monotonic()
    run = client.submit(nodes, priority=case.priority)
    assert run.result(timeout=400) == [case.stage_count] * case.width
    return time.monotonic() - start_time


def measure_case(case, shard_count):
    with (
        caravel.LocalCluster(
            workers=WORKER_COUNT, slots=SLOTS_PER_WORKER, shards=shard_count, memory_limit=2**28
        ) as cluster,
        cluster.connect(user="batch") as batch,
        cluster.connect(user=case.user) as client,
    ):
        idle_s = min(measure_small_run(client, case) for _ in range(3))
        long_task = train_model.options(cpus=case.long_cpus)
        long_run = batch.submit(long_task.map(range(case.long_task_count)))
        durations_s = []
        for delay_s in (case.delay_s, 1, 1):
            time.sleep(delay_s)
            durations_s.append(measure_small_run(client, case))
        long_run.cancel()
    return idle_s, durations_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--shards", type=int, default=1)
    options = parser.parse_args()
    for name in options.cases:
        idle_s, durations_s = measure_case(CASES[name], options.shards)
        texts = [f"{duration_s:.2f}" for duration_s in durations_s]
        print(f"{name:12} {idle_s=:.2f} busy_s={','.join(texts)}", flush=True)


if __name__ == "__main__":
    main()
