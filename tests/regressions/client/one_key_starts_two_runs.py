"""K78: a keyed retry must exclude other runs with its key, also on other shards.

With --control, the cluster has one shard.
"""

import operator

from _cases import TIMEOUT_S
from _support import IS_CONTROL, exit_with_verdict, get_call_outcome, start_cluster_with_directory

import caravel

with (
    start_cluster_with_directory(shards=1 if IS_CONTROL else 2) as (cluster, _),
    cluster.connect() as client,
):
    node = caravel.task(operator.truediv, retries=0).bind(1, 0)
    failed_runs = [client.submit(node) for _ in range(12)]
    assert {run.wait(TIMEOUT_S).value for run in failed_runs} == {"failed"}
    outcomes = [
        get_call_outcome(lambda: run.retry(idempotency_key="daily").id) for run in failed_runs
    ]
    run_ids = {outcome for outcome in outcomes if "Error" not in outcome}
    print(sorted(set(outcomes))[:4])
    client.submit(node, idempotency_key="submitted")
    outcomes = [
        get_call_outcome(lambda: run.retry(idempotency_key="submitted")) for run in failed_runs
    ]
    last_run = max(failed_runs, key=lambda run: run.id)
    retry_ids = {last_run.retry(idempotency_key="retried").id for _ in range(2)}
    outcomes.append(get_call_outcome(lambda: client.submit(node, idempotency_key="retried")))
    refusals = {str(outcome).partition(":")[0] for outcome in outcomes}
exit_with_verdict([1, 1, {"IdempotencyKeyError"}], [len(run_ids), len(retry_ids), refusals])
