# Retired machines that elect a leader

## Problem

`dynamic` seed 64 at 8997964 and `limited` seed 4,102,316 at 806779b reported two leaders in a term
([finding 4](release-check-0.4.md#retired-machines-that-elect-a-leader)). For a membership `{A, B, C}`:

1. A is replaced while it is down, so it never logs its removal.
2. B returns with a disk from before that, and is replaced before it has caught up.
3. C is emptied.
4. All three run. They are every replica of A's and B's membership, with one damaged disk, so they elect a leader.

At most one member was damaged at a time. Both seeds also retire C, but that is unnecessary: a scripted history shows that
**two retired machines and a current member with an empty disk suffice**. A client with the current cluster file reaches that member.

## What cannot be closed

Two documented behaviors are given: a machine that is down can be replaced, and a shard resumes by itself after a power loss with
one empty disk. Let *t* be the time of B's backup, and compare two histories:

| | Faults after *t* | Required |
|---|---|---|
| H1 | All three lose power, and C loses its disk. | They serve. |
| H2 | A stops at *t*. Steps 1 to 4 follow, and all three reboot. They and a client have the cluster files of *t*, and no packet of another node reaches them. | They do not serve. |

A, B, C and the client have the same disks, files and inputs in both. So any protocol serves in H2, or breaks one of the two
behaviors. Only information from after *t* can separate them, and it has three possible sources: a message of a current replica, a
newer file on one of the three machines, and a newer file or memory at the client. The design uses each.

## Design

Every replica, client and worker has a **minimum membership version** per shard: one that it knows to be committed. A rightful
leader has every committed entry, so refusing an older one costs no availability.

| Holder | Learns it from | Effect |
|---|---|---|
| Replica | Its cluster file, a retirement notice, a peer's refusal or any reply. It is durable. | With an older log it wins no election, and stops leading. Its replies carry the version, so they count in no older quorum. |
| Client, worker | Its cluster file, and each leader | It drops the connection to an older leader. A client has sent it only a ping. |

- `shard replace` and `shard grow` write the version to the cluster file, and `user issue` copies it. An emptied machine needs a
  cluster file to start, so this source survives the loss of a disk, and depends on neither the network nor a clock.
- The membership lists the last 10 retired addresses. Every replica, leader or not, sends each a notice once a second. A notice
  names no member, so it is harmless at an address that a member uses again.
- A damaged replica votes only 2 s after its start. Three machines that boot together would otherwise elect a leader before the
  first notice. Its vote counts only in a quorum of every replica, so no other election waits.
- A quorum of an ended membership needs every one of its machines, so one informed machine fences all.
- `force-verify` overrides the minimum. The forced leader logs its members under that version, so that cluster files stay valid.

A commit gains one byte and one comparison per reply, and no message or write. The log's format is 3.

## Options and wrong guesses

| Option | Result |
|---|---|
| Complete a replacement only once the old member has logged it | A dead machine could not be replaced. With an exception for `--lost`, H2 remains. |
| Never resume with an empty member without the operator | It closes H2 by breaking H1, and the operator would see the same evidence in both. |
| Send notices until they are acknowledged | The recipient can lose its disk afterwards, and a dead machine never acknowledges. It also needs a log entry per acknowledgement. |
| Only the leader sends notices | After a power loss the current shard may have no leader yet. |
| An empty replica compares the candidate's addresses with its cluster file | It cannot tell which side is older, and an old file must keep working. |
| Clients and workers fence a replica | One user's wrong number would stop a shard durably. They only refuse it. |
| A fenced replica starts no campaign. Built first. | Its stall reason comes from the replies to its pre-votes, so it would have called live peers unreachable. It now campaigns, and cannot win. |

## Evidence

| Check | Before | After |
|---|---|---|
| `tests/simulation/test_retired_members.py`: the scripted history, each source alone, H1, and `force-verify` | 84 of 85 cases fail | All pass |
| `tests/faults/test_retired_machines.py`: real processes and a real client. One case builds H2, whose leader a client with a later file refuses. | Not run | All pass |
| `raft`, 8,000 seeds with frequent replacements, rollbacks and wipes (`experiments/retired-members/run_biased_seeds.py`) | 7 safety violations | None |
| `raft`, 10,000 seeds; `system`, `dynamic` and `limited`, 1,000 each | Not run | No failure |

The simulator's faults are unchanged, and no simulated machine gets a newer cluster file, so a seed can still reach H2. Notices draw
random numbers, so a seed with a replacement has another history than before, and the two original seeds prove nothing now.

The vote delay at first weakened the simulator: it found the seeded bug `count_unverified_votes` at seed 115 instead of 26, and
committed 10% fewer entries. It now omits the delay until two addresses are retired, and finds that bug at seed 1.
`ignore_continuity_marker` is found at seed 527; before, 101 found it too. The harness's seeded bug `retired_quorum` now also removes
the minimum version, which alone had stopped it.

## Limits

These are the limits of 0.4.0. The files `bugs/K1-*.md` to `bugs/K5-*.md` and `bugs/K44-*.md` say what 0.5.0 has changed.

- H2 remains. A client is misled only if its file is as old as the ended membership and it has met no later leader, **and** no
  machine of that membership has a newer file, **and** no current replica has reached any of them since they lost their disks. The old
  shard stops at the first notice, and what it confirmed until then is lost.
- If C in H2 is still a member, it returns to the current shard with a forked log, and must be emptied again. A conflict ends its
  process, but entries of equal index and term would hide the fork, and C could later lead with it. This is from reading, and needs
  C to start empty with an old cluster file, partitioned from both other members, beside both retired machines.
- Machines that 0.3.0 retired, and those before the last 10, get no notices. The cluster file has no version until the next change.
- Two disks from backups, and no empty one, are not delayed: they can lead until the first notice, unless a file fences them.
- After `force-verify` of a replica from before a replacement, running clients and workers may know a higher version than it does.
  They log their refusal, and must be restarted.
