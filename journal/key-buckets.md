# Idempotency keys on all shards

## Problem

Every run with an `idempotency_key` was on shard 0, the one shard on which clients with any shard map agree. Automated jobs all use keys, so they had one leader: about 1,250 tasks/s
at the advised size. They also stopped whenever that shard did. `hash(key) % shard_count` would start a second run after `caravel shard add`.

## Options

| Design | A new key needs | Why not |
|---|---|---|
| Shard 0 only records which shard has each key | Two log entries, one on shard 0 | Shard 0 stays in the way of every keyed run. |
| Keys stay where they are, behind a fence. A new owner asks the earlier ones. | A read on about ln(shards) leaders, always including shard 0 | The same, though only for reads. |
| The source pushes a bucket, and logs that it is done | One entry | A target that is restored from an older backup never gets the bucket again. |
| **The target pulls; the source keeps its rows** | One entry | Chosen. |

The first three were rejected on paper, and not built.

## Design

A user and a key hash to one of 16,384 buckets. Jump consistent hashing gives each bucket a fixed, ascending sequence of owners, such as 0, 2, 4, 7, 15. So there is no table to replicate:
a shard logs only the pairs (source, target) that it has fenced or received, and no decision depends on a shard count.

1. A target learns from the reply to its address report that an earlier shard lists it, and has no fence for it.
2. It copies that shard's rows of its buckets, in pages.
3. The source logs `FenceKeys`. The target copies the rows that were added meanwhile, and with the last page becomes the owner.

A client tries the last owner in its own map. A shard that has not received the bucket names the previous owner, and one that has fenced it names the next. A shard gives keys only once it
has all its own, so a bucket passes each owner in turn. A new or upgraded cluster needs nothing special: shard 0 starts as the owner of everything, as in earlier releases.

A retry must stay on its failed run's shard. It reserves its key with the owner, and records itself under a shard-local key. With one row for both, a reservation whose retry was
never saved could move to the retry's own shard, and be returned as its run.

## Measurements

A store of 0.5.0 with four shards and 200,000 keys was opened by this version, on five cores that simulations kept busy. Its 40 keyed runs, 12 keyed retries and 200 sampled keys
gave their earlier IDs, without an election. The runs and retries of a store of 0.4.0 did too.

| | Until all shards own their keys | Longest keyed submission |
|---|---|---|
| Fence, then copy everything | Over 23.7 s | 16.8 s |
| Copy, fence, copy the rest | 22.4 s | 0.3 s |

100 keyed runs went to the four shards 19 to 31 times each. A submission took 11.0 to 14.3 ms with a key, and 11.1 to 14.7 ms without.

`tests/simulation/test_key_transfers.py` interleaves submissions, added shards and changes of leader. It fails without the fence's check in the log.

## Limits

- A moved key is stored on each of its earlier owners too.
- After shard 0 is restored from a backup older than its fence, it owns its former buckets until the next address report, for about a second.
- Up to 0.4.0 a retry and a submission could have the same key, on different shards. If that key moves to the retry's shard, a repeat of the submission raises `IdempotencyKeyError`.
