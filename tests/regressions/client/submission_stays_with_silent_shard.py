# marks: slow
"""K75: a submission directly after a shard's silent failure is not moved to the healthy shard.

With --control, the client submits 0.5 s after the failure.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _nodes import list_nodes
from _support import IS_CONTROL, exit_with_verdict, get_call_outcome, start_cluster_with_directory

import caravel


def submit_run(_):
    outcome = get_call_outcome(
        lambda: client.submit(caravel.task(abs).bind(-1), timeout=20) and "saved"
    )
    return outcome.partition(":")[0]


with start_cluster_with_directory(shards=2) as (cluster, _), cluster.connect() as client:
    pids = [node.pid for node in list_nodes(cluster, "store") if node.shard == 1]
    for index in range(10):
        submit_run(index)
    time.sleep(1)
    submit_run(0)
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(0.5 if IS_CONTROL else 0)
        with ThreadPoolExecutor(4) as pool:
            outcomes = sorted(pool.map(submit_run, range(4)))
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
exit_with_verdict(["saved"] * 4, outcomes)
