# N290: one shard gave workers the retired addresses of another

**Found by.** A model tester, on real processes. It was a regression: 0.4.0 passes.

**Symptom.** Shard 1 had resumed with `address_version = 1` in its machines' files. Two machines of shard 0 were replaced later, from a file
with 0. After shard 1's next election, workers uploaded shard 0's outputs to the retired addresses, and its runs hung.

**Cause.** A file has one `address_version` for all shards. Shard 1 announced its file's entry for shard 0 under the version (1, 0), which
exceeded every version (0, n) that shard 0 had logged.

**Fix.** A member change logs the highest `address_version` of the replicas of all shards, so its entry supersedes their files. Workers and
clients also keep the entry of a shard to whose leader they are connected, unless the other entry has a higher membership version.

That left a file whose `address_version` is raised while it lists another shard's retired addresses. Now that shard's leader
[reports its entry](N293-move-loses-added-shard.md), and the recipient logs it under the file's `address_version`, which supersedes the
file's entry at every worker and client.

**Attempts and limits.** Comparing membership versions first was rejected: after a move, the file's entry must supersede the logged one.

**Tests.** `other_shard_restores_retired_addresses.py`, `tests/integration/test_operator_procedures.py`, `tests/unit/test_address_exchange.py`.

**Cost.** None on a hot path. A later move needs an `address_version` above the highest of any shard.
