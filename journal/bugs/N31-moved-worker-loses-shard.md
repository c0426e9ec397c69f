# N31: after a move, a worker never served an added shard

**Found by.** A model tester, on real processes.

**Symptom.** Runs on shard 1 stayed pending, and the worker was healthy.

**Cause.** Shard 0's logged addresses replaced the worker's newer ones, and one connected shard counted as healthy.

**Fix.** Each address list has the version `(address_version, membership version)`. Replicas, workers, clients and commands merge by it, and
only a shard's own leader can override it. A worker is healthy only with every shard.

**Tests.** `moved_cluster_worker_loses_shard.py`.

**Cost.** While one shard is down, every worker's `/health` is 503.
