# N291: `caravel shard replace` published a shard that was never added

**Found by.** A model tester, on real processes.

**Symptom.** Two cluster files had initialized shard 1, and the first was added. A replacement with the second file published the second
shard's addresses, and clients got `RunNotFoundError` for completed runs.

**Cause.** `probe_cluster` learned the added shard from the store, and then overwrote it with the membership that the unadded replicas reported.

**Fix.** For an index that the file lists as unadded, only the reports from the announced addresses count. `shard replace` and `shard grow`
refuse such an index if the added shard shares no address with the file.

**Attempts and limits.** Shards are still told apart by address. A random identity per `shard init` would change the stored format.

**Tests.** `replace_publishes_unadded_shard.py`, with a replacement in either shard.

**Cost.** None.
