# The cost and the latency of a commit

## Problem

At the peak, a leader of 0.3.0 spent about 450 µs per task, and a commit took 16 to 172 ms. The saturated benchmark showed
25 µs, because its commits arrive in batches. At the peak each of 1,000 workers sends two commits a second to a shard, so
every message is alone in its packet, and finds cold CPU caches.

`benchmarks.lone_commits` reproduces that with 1,000 encrypted connections. Unless a section says otherwise, figures are from
one 8-core VM, with alternating runs. That VM's speed drifted by up to 30% within minutes, so compare only within a table.

## Roofline

`experiments/control-path/measure_floor.py` is a server that only answers lone messages, once per round.

| Server | CPU per read and write, µs (four runs) |
|---|---|
| TLS through the event loop | 67, 67, 82, 85 |
| Plain TCP | 36, 38, 41, 48 |
| AES-GCM in Python | 48, 48, 51, 53 |
| AES-GCM, reading once per round | 21, 32, 35, 39 |

`measure_phases.py` runs the state machine and the hints without sockets, with warm caches: 8 to 12 µs per commit on the
leader, and 4 to 6 on a follower. With the benchmark's 1.6 exchanges per commit, the floor is therefore about 60 µs. A round
adds about 0.8 ms on the leader and 0.6 ms on each follower, judging by the intervals below. At 1,900 commits/s in rounds of
4 ms, that is another 80 µs. The leader measures 290 to 330. Its profile is flat: socket writes are the largest item, at a
fifth, and no Python function has more than 2%. We attribute the rest to cold caches, but did not measure them.

## Each change by itself

| Change | Before | After |
|---|---|---|
| Noise instead of TLS between nodes; leader's µs per commit | 410, 428, 425 | 411, 361, 334 |
| Reading the sockets once per round | 387, 355, 338 | 339, 310, 247 |
| Less work per round | 309, 313, 313 | 302, 264, 306 |
| Polls inside commits | Not measured by itself | |
| Notices and replies to polls inside results | Not measured by itself | |

Reading once per round cut the wakeups per commit from 0.95 to 0.32, and added 0.4 to 1.3 ms to the median commit. The gain of
the third change is 2% in two of three pairs, which is within the drift.

The benchmark's workers send the same messages whatever the last two changes do, so it cannot time them. A count in the mix
(48 workers, 8 shards) shows what they do: of 0.50 notices of consumed outputs per task, fewer than 0.01 leave in a packet of their
own, and 0.05 of 0.27 heartbeats share a commit's packet. The others go to shards that the worker has sent no commit lately.

## Where a commit's time goes

With 256 workers on 64 VMs and three shards on three VMs of 4 cores, the median commit still took 20 to 30 ms, while leaders
used under half of a core. `latency-probe.patch` adds timers to every step. These are means in ms, of **one run each**. The first
was also the first on its VMs, and the second had a lower priority for blob processes and a GIL interval of 1 ms as well.

| Step | Rounds of 8 ms | Rounds of 4 ms |
|---|---|---|
| Unread in the leader's kernel | 8.0 | 4.8 |
| From the round's first read to its proposal, per round | 2.6 | 1.5 |
| Replication, per command | 10.1 | 7.8 |
| Of that, a follower's write and sync | 2.3 | 1.7 |
| Of that, an empty request's round trip | 6.2 | 3.7 |
| Applying the entry and writing its results, per round | 3.4 | 2.1 |
| **The worker's whole round trip** | **31.9** | **22.3** |
| Leader, share of a core | 48% | 57% |

The remainder is the network between worker and leader, and the larger share of large rounds. The VMs' network is a tunnel in user
space, with a minimum round trip of 1.5 ms. It takes 0.7 cores of a store's VM, and a leader waits for a core a third as long as it runs.
Two round trips and a sync take about 9 ms there, so a median of 10 ms is out of reach on those VMs.

**Wrong guess: syncs wait behind uploads.** `measure_syncs.py` runs three logs beside three writers of synced blobs. A sync took
1.0 ms on average without them, and 1.1 ms beside 120 blobs a second. `O_DIRECT` changed nothing.

**Wrong guess: a commit waits half a round, so 4 ms.** It waited 8. The pause begins after the round's reads, large rounds
delay its timer, and most commits are in the large ones.

### On capped links of one machine

Timestamps at each step of the mix at 500 Mbit/s, before [executors had their own session](cpu-priorities.md). One run each on 30 cores; p50 / p99 in ms.

| Step | 32 workers | 128 workers |
|---|---|---|
| Allocating the output | 0.4 / 2.6 | 0.4 / 43 |
| Writing it, with its fresh pages | 0.3 / 14 | 0.5 / 168 |
| From the worker's send to the leader's read | 3.0 / 11 | 64 / 363 |
| Until the proposal, where the mix's `commit_ms` ends | 0.5 / 4.6 | 6.4 / 74 |
| Replicating and applying | 2.2 / 15 | 112 / 351 |
| Until the worker has the result | 0.7 / 8.4 | 62 / 262 |

The second run saturated the CPUs, and the replicas' links were 7% used. So that tail is a wait for a core, not for a link. In the first, the wait for the round is about 3 ms
of a median of 5. Rounds without a pause were not tried: by the table below, they would add about 0.5 ms of CPU per task, and save about 20 ms of a run of 5 s.

## The interval between rounds

`benchmarks.lone_commits --rate 2100 --duration 6`, which is one of eight shards at the peak:

| Interval | Commit p50, ms | p99 | Leader, µs per commit | Both followers |
|---|---|---|---|---|
| 8 ms | 9.7, 9.7, 10.4 | 17, 17, 20 | 250, 248, 265 | 162, 157, 171 |
| **4 ms** | 6.0, 6.4, 6.8 | 11, 12, 15 | 286, 298, 329 | 217, 216, 248 |
| 2 ms | 4.1, 4.5, 6.6 | 9, 12, 17 | 352, 394, 422 | 282, 327, 366 |

The two targets conflict here: 8 ms keeps the leader at 47% of a core, and 4 ms takes 57%. We chose the latency, since every
task's successor waits for it and another shard buys CPU. A busier leader lengthens its own rounds, because the pause begins after the reads.

## Messages

Per task in the mix, a leader reads 1.6 to 1.9 packets and writes 1.7. They hold 5.7 to 6.1 messages. Putting a load inside
its commit would lower that count without saving a packet, so it was not done. The packets without a commit or its result are:

| Packet | Per task |
|---|---|
| A load, to correct a report or to ask for peers | 0.4 to 0.6 |
| Peers' loads | 0.2 to 0.4 |
| A heartbeat, and its reply | 0.2 each |
| A delegation, and the results of its claims | 0.1 to 0.2, and 0.1 to 0.2 |
| The inputs of a join | 0.07 |

All but the heartbeats belong to the placement policy.

## A run of 6,000 tasks

The leader's loop pauses for 2.2 to 2.7 ms to validate it, for 5.5 to 6.1 ms to apply and offer it, and for 4.8 to 6.4 ms at its
end (`measure_phases.py`, the best of 15, three times). Each is about one round, so none was split. The writes of a wide
delegation take longer: 0.9% of the rounds above needed over 30 ms to write their results, or 0.3% with rounds of 4 ms.

## No-op tasks

On 32 cores, no-ops had fallen from 0.2.1's 93,000 to 110,000 a second to 66,000 to 83,000. The executor's share had grown from
47 to 107 µs. It now restores library options, compares the function's state and seeds generators for each task, which take about 4.5, 2.4 and 5.3 µs
in a loop. Each client also has its own executors, so every batch starts with cold caches, and those costs more than double.

`benchmarks.throughput --workers 5 --shards 2 --clients 8 --streams 4 --runs 120`, on 8 cores:

| | Thousand tasks/s | CPU per task, µs |
|---|---|---|
| Batches of 32 tasks | 18.1, 20.2, 17.8, 17.8 | 365, 345, 355, 344 |
| **Batches of 128, revoked after 20 ms** | 20.7, 21.8, 22.6, 22.2 | 312, 326, 309, 307 |
| Rounds three times as long, of up to 256 commands (`longer-rounds.patch`) | 17.6, 17.3, 18.9, 17.7 | 345, 356, 339, 336 |
| Both | 22.1, 23.2, 21.7, 22.9 | 319, 302, 314, 295 |

All four rows have a fault that their profile exposed: a worker computed a request for peers at nearly every result. Without it, a worker
takes 62 to 66 µs per task instead of 92 to 98. The price of larger batches is that tasks behind a wrongly estimated one wait 20 ms instead of 10.

A chain's hop paid for the tokens and the timer of a batch of one. As an ordinary execution, 1,000 hops took 2.43, 2.93, 2.13 and
1.99 s against 2.42, 3.10, 2.54 and 2.01 s, while the host was slow. 0.2.1 took 1.59, 1.64, 1.99 and 1.48 s.

**The rate is still a quarter below 0.2.1's.** With all of the above, the same command gave:

| | Thousand tasks/s | Executor, µs | Worker | Leader | Followers |
|---|---|---|---|---|---|
| 0.2.1 | 44.3, 42.5, 39.8, 48.4 | 28-32 | 34-43 | 33-42 | 40-47 |
| **eddb562** | 34.6, 33.1, 31.0, 34.1 | 62-67 | 47-53 | 44-51 | 46-51 |
| Fewer calls per task in the worker and in a run's usage (`fewer-calls.patch`) | 31.2, 31.8, 33.3, 36.0 | 58-67 | 44-52 | 43-51 | 44-50 |
| That, with batches of 256 that are revoked after 50 ms | 32.4, 31.4, 35.5, 37.4 | 56-68 | 41-48 | 44-51 | 42-51 |

Neither variant wins in more than two of four runs, so neither was kept. On 32 cores of a contended host, 182238b gave 51,000 to 63,000
against 57,000 to 89,000. Over half of the difference is in the executor, whose profile is flat. Closing it means skipping resets between the
tasks of a batch, and a check at its end would come too late for a task that has seen another's changes. No setting of zlib
compressed a finished run more than 15% faster.

These were estimated from profiles at under 5% each, and not built: probes of library options without Python frames, a
cheaper hash for seeds, and restoring an executor's state after its reply instead of before its next task.
[A later entry](short-task-cost.md) skips the resets where it can prove them needless.

## Building and submitting

`benchmarks.graph_building`, in ms for 30 / 6,000 tasks, one run of medians each. 0.2.1 captured no state at `bind`.

| | 0.2.1 | 0.3.0 | Now |
|---|---|---|---|
| A plain function | 4.6 / 74 | 7.3 / 130 | 7.2 / 137 |
| With a settings module | 6.2 / 73 | 4.5 / 149 | 7.1 / 160 |
| With a 30 MB global | 6.3 / 73 | 14 / 206 | 14 / 217 |
| A global that changes before each of 1,000 binds | 15 | 2,446 | 4,420 |

A `bind` takes 13 to 24 µs, most of it to compare the context and the globals. `task.map` does that once. The first three submissions with
a new 30 MB global took 80 to 210 ms.

## An election that failed repeatedly

One simulator seed had no leader for 22 s. An operator kept declaring a replica lost that was running on an empty disk. Each pre-vote
passed without that replica; its answer then withdrew the declaration, and the vote failed, because it had not been asked. Each failure
added backoff. The candidate now starts a new pre-vote at once. Adding the late replica to the vote would break the rule that a
campaign freezes its nonces.
