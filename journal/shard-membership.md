# Shard membership in the log

## Problem

In 0.2.1 a replica's identity was its index. `shard replace` changed an address, and peers adopted
whatever address a replica announced. An independent check showed two consequences:

- After all three replicas were replaced in turn, the three old machines booted, elected a leader and
  confirmed a run that the real shard never saw.
- One old machine that booted while another disk was being replaced took its successor's address and
  superseded its nonce. Two of three replicas were then damaged, and the shard stalled for good.

## Design

A member ID is `generation * 8 + replica_index`. The founders have generation 0, so the nonce entries
and snapshots of earlier releases keep their meaning. IDs only grow within an index, which makes a
list of removed IDs unnecessary. A replacement is three log entries, each effective when appended:

| Entry | Old member | New member | The leader appends it when |
|---|---|---|---|
| 1 | leaving | learner | the operator asks |
| 2 | leaving | voter | the learner, and a majority of the final members, report every blob referenced at entry 1 |
| 3 | removed | voter | a majority of the final members report every blob referenced at entry 2 |

Growth from 3 to 5 is entries 1 and 2 for each new index. The leader takes steps 2 and 3 by itself, so
the command returns before the new machine exists, as it did in 0.2.1.

**Blobs.** "A majority holds every blob referenced at the removal" cannot be checked at one instant
while uploads continue. From entry 1 on, the leaving member's receipts do not count. Later blobs are
therefore on the remaining members by construction, and one check covers the earlier ones. One member
per index issues receipts, and its nonce names it, so receipts kept their format.

**Identity of an empty disk.** It adopts the ID under which a member contacts it. Members contact only
logged addresses, and a learner only once its entry is committed. IDs in the cluster file were the
alternative; a file edited by hand would then have started a successor under a removed ID.

**A lost member.** After a power failure no replica is verified, so a quorum needs all of them. If one
never returns, there is no leader to log anything. `shard replace` then sends the change to every
replica as a declaration. It counts in campaigns, the winner logs it as its first entry, and a message
from the declared member withdraws it. The lost member counts as the damaged one, so a second damaged
replica still refuses the quorum. The command declares the loss by itself after 5 s without a leader:
starting an empty disk at the old address, which never needed a flag, has the same risk.

## Options and wrong guesses

| Option | Result |
|---|---|
| Remove the dead member first, then promote. It avoids four voters of which one is down. | Unsafe, by a counterexample on paper. B has the uncommitted `{B, C}`; A and C commit an entry; C is wiped; B and C are then "every replica". Consecutive quorums must share a replica that has not lost state, and only adding first ensures that. |
| The leaving member stays an ordinary voter. Built first. | A reboot of any other replica during a replacement stalled the shard until the operator declared the old member lost. 0.2.1 resumed by itself. Now a leaving member completes no majority, so the others hold every commit and its successor can answer in its place. |
| A successor answers for one index while another index is lost. | One simulator seed (1142) found two leaders in a term: neither retired machine had logged its own removal, and an empty disk completed their quorum. Now leaving and lost indices together stay a minority, unless the leaving machine takes part. |
| Any replica may win an election, as before. | At least 7 of the first 1,500 seeds stalled: an empty successor won the shard's first election under the founder's ID, and logged its own address for it. An empty, damaged replica no longer wins. |
| Any message from a replica index withdraws its declaration. | 2 of 4,000 seeds stalled: the successor was lost between entries 2 and 3, and its predecessor kept answering. Only the index's newest voter withdraws it. |
| Health is decided before catching up. | A restarted predecessor reported health from its old membership, and a test then stopped the next replica. The check is repeated after catching up. |
| Learners never campaign. | Rejected on paper. A learner with the newest log refuses a candidate whose log has promoted it, and nobody wins. |
| Growth from one replica. | Refused. Restored from a backup, that replica is a quorum of its old membership. |

## Migration

Machines that 0.2.1 retired have their successors' IDs. The plan was to renumber the current members.
That would change every voter in one entry, and every nonce's key with it. Instead, an identity is an
ID *at its logged address*, and the first leader logs the addresses. Two rules decide who may be that leader:

- The founding addresses come from the last `SetShardAddresses` in the snapshot or log, and only without
  one from the cluster file. A current replica's file may still name a retired machine.
- Until a membership is logged, a voter counts as damaged if the candidate's log has another nonce for it
  than its own log has. The newest of three retired directories has superseded the other two. This covers
  replacements at the same address. Applied always, it would refuse sound shards after an interrupted
  recovery; that risk remains for a shard that 0.2.1 stopped while two replicas were still unverified.

`tests/fixtures/retired-0.2.1.tar.xz` holds all six directories of such a shard. For entries before the
first membership, the receipt majority comes from the number of logged nonces. The cluster file's replica
count would make a fourth replica replay the old entries differently.

A local cluster whose ports are taken must move all replicas at once. `address_version` in the cluster
file overrides the logged addresses once. It keeps identities, so it is for moving disks, not replacing them.

## Smaller decisions

- **Clients.** The router refreshed its map only while choosing a shard for a submission. The leader now
  pushes the map on every client connection, and the periodic refresh is gone. A client that was never
  connected cannot be told, so one without a leader rereads its cluster file.
- **Copies.** Each replica records a random token and its path. It is a copy if that path still has the
  same record. An inode number would also have taken a move across file systems for a copy. A local copy
  gets a new ID, secret and ports. With object storage it is refused, because its collection would delete the original's blobs.
- **Markers.** A local cluster always starts all of its replicas, so its launcher removes their markers at exit.

## Evidence

The simulator gained replacements with the old machine running, returning or destroyed; replacement of every
machine followed by a boot of all retired ones; growth; loss of any subset of the WAL files, snapshots and
blobs; and blobs on a bare majority with no background repair.

| Command | Result |
|---|---|
| `python -m tests.simulation raft --seed-count 12000` | No failure. 20,544 removals of a leaving member, 8,360 of a lost one, 1,920 replacements of every machine, 3,086 added indices, 16,160 partial losses |
| The same for `system` and `dynamic`, 1,000 seeds each | No failure |
| Two fault campaigns, with the weights of the new faults raised: 2 shards of 3, and 1 shard of 5 with partitions. They ran before the rule from seed 1142. | No violation in 2,821 runs and 200 faults, of which 26 were returning machines, 6 replacements after a power loss and 6 partial losses |

| Seeded bug | Caught by |
|---|---|
| The procedure of 0.2.1: one identity at a new address | Simulator seed 3: two leaders in a term |
| Removal without waiting for blobs | Seed 29 |
| A lost member shrinks the majority | Seed 1 |
| Learners count in a majority | Seed 170 under the first quorum rule. Not within 100 s of search under the final one, so a unit test covers it. |
| Members come from the cluster file at each start | Fault harness: P1, a saved run is lost |
| Health ignores blobs | Fault harness: P4 |

The last two scenarios report the same violations on the unmodified 0.2.1.

## Catching up on a saturated shard

The smallest simulated flow limits commit more slowly than the proposer proposes. For 0.3.0 we made the proposer
pause while a follower lagged. That hid four faults of the system, and the proposer is unconditional again.

| Change, each on top of the previous | Seeds that do not converge |
|---|---|
| 0.3.0, with the unconditional proposer | 23 of 1,200 |
| A learner votes only if it holds what was committed 3 ticks ago; before, it needed only the entry that added it. The leader holds at most 16 uncommitted entries, since each step of a change waited behind a growing backlog. A follower that lacks committed entries gets 4 times the window. | 5 of 2,500 |
| That follower may have 32 requests in flight: with 4, a learner gained 3 entries a second. A leaving leader refuses proposals during its transfer, which a busy shard otherwise never completed. | 3 of 6,000 |
| Those are 32 entries, packed into few requests: the network reordered the 32 requests, and most were rejected. | 0 of 6,000 |

We rejected slowing the proposals until the learner has caught up: a slow new disk would then stall users' runs.

## Limits

- A machine retired with a damaged disk remains a loss in its last membership. Restoring another member from a
  backup of that time would be a second one, so the docs forbid it and the simulator omits it.
- The simulator does not omit the reverse order, and one seed reached it: a member was restored from a backup and
  retired, a second was wiped and retired, and a third never learned of its own removal. After a power loss the three
  elected a leader of their old membership. To them it is a total power loss with one empty disk, which must
  restart, because nothing shows that the backup is old. [retired-members.md](retired-members.md) fences them.
- Between entries 2 and 3, a shard of three needs all three final members. That takes one blob check.
- The simulator models the blob audit; it does not run it. Only the fault harness tests the real health check.
- Shards do not shrink. The time that a replacement takes was not measured.
