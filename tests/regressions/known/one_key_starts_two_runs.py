# known-issue: K78
"""K78: an idempotency key is unique only per shard, so a keyed retry does not exclude other runs.

With --control, the cluster has one shard.
"""

import operator

from _support import IS_CONTROL, TIMEOUT_S, exit_with_verdict, get_outcome, start_cluster

import caravel

with start_cluster(shards=1 if IS_CONTROL else 2) as (cluster, _), cluster.connect() as client:
    node = caravel.task(operator.truediv, retries=0).bind(1, 0)
    failed_runs = [client.submit(node) for _ in range(12)]
    assert {run.wait(TIMEOUT_S).value for run in failed_runs} == {"failed"}
    outcomes = [get_outcome(lambda: run.retry(idempotency_key="daily").id) for run in failed_runs]
    run_ids = {outcome for outcome in outcomes if "Error" not in outcome}
    print(sorted(set(outcomes))[:4])
exit_with_verdict({"runs with the key": 1}, {"runs with the key": len(run_ids)})
