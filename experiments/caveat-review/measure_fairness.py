"""Times one user's run beside another user's equal work, submitted in several ways."""

import time
from concurrent.futures import ThreadPoolExecutor

import caravel

TASK_COUNT = 128
TASK_DURATION_S = 0.25
SMALL_RUN_TASK_COUNT = 8


def submit_tasks(client, task_count, **options):
    return client.submit(caravel.task(time.sleep).map([TASK_DURATION_S] * task_count), **options)


def measure_runs(client, run_count, task_count, concurrency=1, priority=0):
    """Return the seconds until all runs have ended, with `concurrency` of them in flight."""
    start_time = time.monotonic()

    def complete_run(_):
        submit_tasks(client, task_count, priority=priority).result()

    with ThreadPoolExecutor(concurrency) as pool:
        list(pool.map(complete_run, range(run_count)))
    return round(time.monotonic() - start_time, 1)


def main():
    run_count = TASK_COUNT // SMALL_RUN_TASK_COUNT
    cases = {
        "nothing": (0, 0),
        "one run": (1, TASK_COUNT),
        "one run with priority=100": (1, TASK_COUNT, 1, 100),
        "small runs, all at once": (run_count, SMALL_RUN_TASK_COUNT, run_count),
        "small runs, three at a time": (run_count, SMALL_RUN_TASK_COUNT, 3),
        "five times as many, three at a time": (5 * run_count, SMALL_RUN_TASK_COUNT, 3),
    }
    with caravel.LocalCluster(workers=4, slots=2) as cluster, ThreadPoolExecutor() as pool:
        for index, (name, arguments) in enumerate(list(cases.items()) * 3):
            # New users have no recent usage from the previous case.
            ada, bob = cluster.connect(f"ada-{index}"), cluster.connect(f"bob-{index}")
            for client in (ada, bob):
                measure_runs(client, 1, SMALL_RUN_TASK_COUNT)
            future = pool.submit(measure_runs, ada, 1, TASK_COUNT)
            time.sleep(0.5)
            bob_s = measure_runs(bob, *arguments)
            print(f"{name}: ada_s={future.result()} {bob_s=}", flush=True)


if __name__ == "__main__":
    main()
