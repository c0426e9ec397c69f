# N293: after a move, shard 0 announced the old addresses of an added shard

**Found by.** A model tester, on real processes.

**Symptom.** A shard was added, and the cluster was later moved by editing the entries that each file had. The files of shard 0's machines
lacked the added shard, so clients and workers with such files could not reach it. `caravel shard` showed all replicas as healthy. A repeated
`caravel shard add` failed, and its message suggested deleting the directories of the real shard.

**Cause.** Only `shard replace` and `shard grow` gave a shard's addresses to the other shards. After a move, shard 0 kept its logged entry.

**Fix.** Each leader reports its own entry to the other leaders once a second, and they log a newer one (`store/leader/address_exchange.py`).

**Attempts and limits.** Accepting every newer entry was rejected on paper: a restored copy of one shard would take over the original's
clients. So a report adds no shard, its `address_version` must not exceed the recipient's, and an entry stays while a leader at its
addresses confirms it.

**Tests.** `move_loses_added_shard.py`, `tests/unit/test_address_exchange.py`.

**Cost.** Each leader keeps a connection to every other shard, also while idle, and sends one message per second on it. Not measured. A
correction waits 3 to 4 s after an election.
