# Delegation through the shard leader

## Problem

In 0.2.1 a task moved in three messages: owner to neighbor, neighbor to leader, and the claim's result. Any of them could be
lost, so there were delegation timeouts with backoff, an overlay with pings, backlog announcements and pulls. Task state was
assigned at 12 sites in 4 files. The planned policy sends tasks to random workers, and with 1,000 workers and TLS nearly each
of those would be a new connection.

## Options

| Option | Messages per move | Connections | Verdict |
|---|---|---|---|
| Connect to each sampled worker | 3 | One handshake per new pair | Not built: the handshake is on the critical path of each fan-out |
| Neighbors only, down a tree | 3, and 1 per level | 16 per worker | Built as a variant; see [placement-in-seconds.md](placement-in-seconds.md) |
| **The owner sends its decision to the leader, which logs a claim for each recipient** | 2, and the first is shared | None | Chosen |

The leader chooses nothing, and the state machine did not change: a relayed claim is an ordinary `ClaimTasks`. The origin of a
5,000-way fan-out sends 2 messages, so no tree is needed. The leader keeps at most 2,048 of a run's tasks in unanswered claims.

What it costs:

- A recipient cannot refuse. It can only place the task again, one store round later.
- A paused recipient owns the tasks until it is suspected, after 2 s. An unclaimed ticket used to move again after 0.15 to 0.7 s.
- Small inputs no longer travel with tickets.
- The leader reads a load report with most commits. Its CPU time per no-op task rose from 30-34 to 36-37 µs, together with the
  other changes of that time (an idle 8-core VM, two runs each).

## Heartbeats

Within one connection nothing is lost any more, so a reply carries a count per run, not every ticket. Tickets are listed on a new
connection, and after the counts have differed twice in a row. A heartbeat lists the running and next runs, and 64 others in turn.
A worker whose tick or heartbeat reply is 1.2 s late starts no task of that shard until a new reply arrives.

`experiments/placement-in-seconds/growth.py`, an idle 8-core VM, one run each:

| | 0.2.1 | Now |
|---|---|---|
| 900 and 9,000 concurrent one-task runs | 1.0 and 31.7 s | 1.1 and 10.9 s |
| CPU of all nodes with 2,000 and 200,000 queued tasks | 4% and 93% of a core | 5% and 4% |

The first version still used 11% with 200,000 tasks. Workers balanced queues of several hours against each other's noisy estimates.
A queued task now moves only to a peer that will lack work within 2 s plus two task durations.
