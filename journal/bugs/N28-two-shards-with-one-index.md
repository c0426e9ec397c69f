# N28: two `shard init` commands created one index twice

**Found by.** A model tester, on real processes.

**Symptom.** Both `shard add` commands succeeded, and 6 of 24 confirmed runs were not found.

**Cause.** The index was reserved only in each local file, and clients used every shard of their file.

**Fix.** `shard init` lists the shard under `unadded_shards`, which clients, workers and other replicas ignore. `shard add` logs it in shard
0 only if that index is absent there, and refuses if another group has won. Clients with the losing file learn the winner from the store.

**Attempts and limits.** Allocating the index in shard 0 at `shard init` was rejected: an abandoned shard would leave a gap that blocks all
later ones. The two groups still share a Raft identity, so the loser's directories must be deleted, as the error says.

**Tests.** `repeated_shard_init_reuses_index.py`, `test_shards_are_added_once_and_in_order` in
`tests/integration/test_operator_procedures.py`.

**Cost.** Shards must be added in order.
