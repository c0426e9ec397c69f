# N240: a stopped shard blocked a worker's small outputs for all shards

**Found by.** A model tester, in a fix of this release.

**Symptom.** With a bucket, runs on healthy shards did not complete.

**Cause.** The eight batch slots of N16 were shared by all shards, and held during retries.

**Fix.** Each shard has its own slots and its own count of progress.

**Tests.** `stopped_shard_blocks_other_shards_outputs.py`.

**Cost.** None.
