# marks: slow
"""A new client with more than 50,000 concurrent calls gets no answer, and stalls other users.

The leader closes the connection, and the client sends all its requests again, until they time out.
With --control the same number of calls is made in groups of 20,000.
"""

import asyncio
import collections
import multiprocessing
import time

from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict
from _users import issue_user_file, start_multi_user_cluster

import caravel

CALL_COUNT = 60_000
TIMEOUT_S = 200  # The calls take over 10 s of the client's CPU time.
GROUP_SIZE = 20_000 if IS_CONTROL else CALL_COUNT


def measure_latency(cluster_file, max_latency_s):
    with caravel.connect(cluster_file) as client:
        while True:
            start = time.monotonic()
            client.submit(caravel.task(abs).bind(-1)).result()
            max_latency_s.value = max(max_latency_s.value, time.monotonic() - start)
            time.sleep(0.2)


async def get_runs(cluster_file, run_id):
    outcomes = collections.Counter()
    async with caravel.connect_async(cluster_file) as client:
        for _ in range(CALL_COUNT // GROUP_SIZE):
            calls = (client.get_run(run_id, timeout=TIMEOUT_S) for _ in range(GROUP_SIZE))
            results = await asyncio.gather(*calls, return_exceptions=True)
            outcomes.update(type(result).__name__ for result in results)
    return outcomes


def main():
    context = multiprocessing.get_context("spawn")
    max_latency_s = context.Value("d", 0.0)
    with start_multi_user_cluster() as (cluster, directory):
        ada_file, bob_file = (issue_user_file(cluster, directory, name) for name in ("ada", "bob"))
        with caravel.connect(ada_file) as ada:
            run = ada.submit(caravel.task(abs).bind(-1))
            run.wait(timeout=HANG_TIMEOUT_S)
        process = context.Process(target=measure_latency, args=(bob_file, max_latency_s))
        process.start()
        try:
            outcomes = asyncio.run(get_runs(ada_file, run.id))
        finally:
            process.kill()
            process.join()
    exit_with_verdict(
        "answers, or a refusal that names the overload",
        f"{dict(outcomes)}; another user's slowest run took {max_latency_s.value:.1f} s",
        not outcomes["ClusterUnavailableError"],
    )


if __name__ == "__main__":
    main()
