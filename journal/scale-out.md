# Scaling out to 4,000 workers

## Problem

On one machine, the cores run out at about 1,000 workers, a round trip is free and TLS is off. Costs
that grow with the cluster stay hidden there. The goal was the single machine's slowdown (p50 1.1,
p99 1.5) at 1,000 and 4,000 workers, and a CPU time per task within 20% across sizes.

## Set-up

Virtual machines (AMD EPYC) with TLS on. Each worker machine has 4 cores and 40 workers of 8 slots.
Each store machine has 6 or 8 cores, and from 4 shards on one leader and two followers. The load is
the mix at 15 tasks/s per worker, with a worker killed every 10 s and every result checked.

```sh
caravel worker --count 40 --slots 8 --name worker-$MACHINE &
python -m benchmarks.scale_out measure $! --output cpu.json --kill-at 5   # workers and stores
python -m benchmarks.scale_out load --cluster cluster.toml --workers 4000 --rate 60000 \
    --machine-index 0 --machine-count 2 --output load.json                # clients
python -m benchmarks.scale_out report */*.json
```

These machines are slower than a fleet would be. Their network is a user-space tunnel on their own
cores: a round trip takes 2 to 5 ms even when idle, and on a leader's machine the tunnel and the
VM's own services use more than a core. Steal time was mostly under 10%, and reached 37% on single machines.
Processors differ between machines by up to a factor of 2.

## Current results

Commit `5f5c164` on new seeds, with the set-up of the next section. The table is in
[figures-0.2.1.md](figures-0.2.1.md#separate-machines). Every run was correct, no log had a warning, and no
run was discarded. By size, the warm-up runs of 10 s had p50 1.15, 1.15 and 1.08, and p99 2.54, 1.54 and 1.56.
Each run started on all machines within 1 s, without waiting for the previous run's ideal simulation. At 4,000
workers, that simulation overlapped the first 4 s of seed 233 on one client machine.

**CPU per task is within 16% across sizes. The slowdown goal is met in one of six runs,** with no margin: seed 231
at 4,000 workers has p50 1.09998. Seed 233 misses there by 0.004 in p50. CPU per task at 4,000 is about 10% above
the next section's, on other machines and seeds; no older commit ran beside it at that size.

**At 1,000 workers the slowdown goal is missed on all three seeds,** on seed 233 only by 0.005 in p50. Seeds 231
and 232 bring 16,000 and 17,800 tasks/s, or 85 and 94% of the slots' capacity. On seed 232 the ideal scheduler
misses p99 too.

To separate the seeds from a regression, release 0.2.0 (`b31645e`) then ran on the same 30 machines. Each figure
is one run, and the commits did not alternate: all runs of `5f5c164` came first.

| 1,000 workers, seeds 231, 232, 233 | `5f5c164` | `b31645e` |
|---|---|---|
| p50 slowdown | 1.142, 1.221, 1.105 | 1.120, 1.180, 1.115 |
| p99 slowdown | 2.01, 2.42, 1.47 | 1.95, 2.36, 1.48 |
| Caravel's CPU per task, ms | 2.47, 2.54, 2.41 | 2.40, 2.45, 2.40 |
| Of that, the store | 0.52, 0.49, 0.54 | 0.45, 0.46, 0.51 |
| Fetches on a mean critical path, ms | 55, 83, 20 | 25, 24, 18 |
| Highest steal time of a worker machine | 20, 14, 12% | 8, 9, 12% |

**Most of the miss is not a regression:** the release misses on the same seeds. The new commit is slower on the two
busy ones, by 0.02 and 0.04 in p50, and its fetches take longer there. One worker machine had more steal time
during those runs, and the two effects were not separated. The store uses 6 to 15% more CPU on every seed.
The replicas' new [heap settings](soak.md) are a candidate, which was not tested.

With 1 ms added each way, seed 232 went from p99 2.42 to 3.15, and its fetches from 83 to 302 ms. On the lighter
seed 102 below, the same delay cost 0.08, and on seed 232 at 4,000 workers 0.06. Each is one run, and the cause
was not isolated.

## Results with one shard per 125 workers

Commit `95d1374`, with the traces, 60 s of arrivals, on seeds 101, 102 and 103, which no tuning used.
Every run was correct, and no log had a warning.
The set-up differs from the earlier sections: twice the shards, on store machines of 8 cores (4 at 250 workers).

| Workers | Machines | p50 | p99 | Ideal p99 | Caravel's CPU ms per task |
|---|---|---|---|---|---|
| 250 | 11 | 1.10, 1.14, 1.07 | 1.81, 2.13, 1.67 | 1.42, 1.60, 1.29 | 2.37-2.41 |
| 1,000 | 30 | 1.07, 1.08, 1.09 | 1.45, 1.42, 1.75 | 1.10, 1.11, 1.35 | 2.26-2.32 |
| 4,000 | 118 | 1.111, 1.084, 1.103 | 1.504, 1.36, 1.45 | 1.02, 1.00, 1.04 | 2.32-2.35 |
| 1,000, seed 102, 1 ms added each way | 30 | 1.11 | 1.502 | 1.11 | 2.35 |
| 4,000, the same | 118 | 1.096 | 1.38 | 1.00 | 2.29 |

**CPU per task is within 7% across sizes. The slowdown goal is met in three of six runs.** At 4,000 workers two
runs miss it by 0.011 or less. At 1,000, seed 103 has a burst that gives the ideal scheduler 1.35 and Caravel
1.75. `be3f8e1`, from before the changes below, had 1.97 on that seed with the same machines and shards.

The slowest runs at 4,000 are still mostly the seismology trace (median 1.28 to 1.36), then runs that lost a
worker. Idle heartbeats and connections still grow with workers times shards: 14,000 a second and 384,000 here.

One run of seed 102 at 4,000 was discarded (p99 1.31), and seed 103 was restarted. The first client machine was
still simulating the previous run's ideal scheduler, so the two halves of the load began 26 s apart. For the
repeats, that simulation ran separately.

## Why 4,000 workers were slower than 1,000

Submissions, commits and reads took two to four times longer at 4,000, and fetches did not, so the store was
the suspect. To separate it from the test bed, a client sent two probes every 0.1 s: a UDP echo to each
store machine, which passes only the tunnel, and a ping to each leader, which also waits for its event loop.
Echoes from all machines gave their clock offsets, and with them the true gaps on each critical path.

The first two rows have the same 25 s of arrivals, and the others their first 20 s. All have the traces.
Times are in ms. Each row is one run.

| State | p50 | p99 | Tunnel, mean / p99 | Leader, mean / p99 | Hop on one worker, mean |
|---|---|---|---|---|---|
| 16 shards, one chosen at random | 1.20 | 1.82 | 6 / 37 | 22 / 170 | 69 |
| The less loaded of two | 1.15 | 1.62 | 4 / 29 | 14 / 113 | 50 |
| No scan of the sessions per tick (and 16 further, unused shards) | 1.14 | 1.59 | 4 / 28 | | 49 |
| 32 shards on the same machines | 1.10 | 1.50 | 4 / 24 | 7 / 64 | 31 |

**Bursts on one shard.** The mean rate per shard was the same at all sizes, but the peak is not. 8,000 slots
complete at most 19,000 tasks/s; 32,000 let several large runs on one shard all run at full width.
`experiments/scale-out/shard_choice_model.py` has only that effect, with 150 µs per task. Its p99 is 1.23 on
4 shards and 1.49 on 16. With the least loaded of two shards it is 1.09 and 1.06; more choices gain nothing
at 16. A leader's reply to a ping now has its outstanding task count. A client adds its own submissions to
that, so that concurrent ones do not all choose one shard. The count is blind to task durations: a shard
with a huge, slow run gets no others until the rest have as many tasks.

**The leader's tick** compared every session's announced worker count ten times a second: 4% of a profile.

**Shard count.** A leader at 3,750 tasks/s averaged 70 to 78% of a core, which a single large fan-out
saturates. Half the rate per shard cost no more CPU per task in this comparison (2.40 and 2.41 ms; 2.33
without the unused shards), so the sizing advice changed to that.

**Wide joins.** The remaining tail was the seismology trace: 1,100 roots, one join, and a critical path of
1.6 s. The join went to the last committer, which is often the slowest machine of the cluster, and then
fetched for 0.1 to 1.8 s. The [prefetch of large joins](prefetch.md) now covers joins of 400 or more inputs
of any size. Alternating runs of 20 s:

| Seeds 3, 4, 5 | p50 | p99 | Maximum | Mean fetch of a join of over 16 inputs, ms |
|---|---|---|---|---|
| Without | 1.10, 1.11, 1.10 | 1.57, 1.59, 1.51 | 2.27, 2.61, 2.11 | 83, 163, 77 |
| With (seed 3 twice) | 1.10 and 1.09, 1.12, 1.11 | 1.41 and 1.37, 1.46, 1.46 | 1.66 and 1.51, 1.79, 1.66 | 24 and 23, 37, 31 |

The median seismology run gains little, because the join now needs a claim and a free slot on its worker.

**What did not help,** in single runs of 18 s against p50 1.11 and p99 1.52:

| Variant | p50 | p99 | Effect |
|---|---|---|---|
| Rounds of 4 ms, pipelined from 12 commands | 1.11 | 1.62 | 14% more store CPU, the same hops |
| 8 forwards instead of 2 | 1.09 | 1.67 | A fan-out's critical task started after 114 ms instead of 168. Slow joins set p99. |
| Also ranges of 2 tasks | 1.10 | 1.66 | No further gain, and 8% more worker CPU |

Wrong guesses: TLS (OpenSSL was 11% of a leader's profile), handshakes between workers (a machine opened about
40 connections per run), lost datagrams (about 20 of 1.4 million), and the load generator (one of eight cores
busy). Garbage collection stops a leader for up to 0.12 s, too rarely to matter at p99.

**The test bed's part.** The tunnel uses 0.3 cores of a worker machine and 0.5 of a store machine. Fetches of
over 0.5 s cluster on the few machines with 15 to 30% steal time. With 2,000 workers and 16 shards on the same
118 machines, so the same load per process and half per machine, a hop took 23 ms instead of 29 to 42, p50
was 1.07 and p99 1.33 (one run).

**A livelock at start.** With 32 shards, one leader had only about 600 workers after 75 s, and answered no new
client. Its accept queue was longer than the connect timeout of 0.7 s, so it spent its time on abandoned
handshakes. The timeout should have grown, but the next replica's redirect reset it. It now lasts until a
leader answers. In the next two starts, every shard had its workers within about 30 s.

**A rolling restart** of all 48 replicas within 25 s, at 2,000 workers and 30,000 tasks/s, failed none of 864
runs (p50 1.11, p99 1.39).

## Earlier results after the scheduling changes, without the traces

Commit `7ea92b4`, 40 s of arrivals, one figure per seed. The sizes ran at the same time on disjoint
machines. Every run was correct, and the collected logs have no exception.

**By mistake, the machines did not have the WfCommons traces.** `generate_arrivals` then silently uses
a generated shape for those runs, about 9% of all. The seeds and run counts are those of the next
section, but the mix is easier. This was noticed too late to repeat the measurement.

| Workers | 250 | 1,000 | 4,000 |
|---|---|---|---|
| Worker, store and client machines | 7, 3, 1 | 25, 4, 1 | 100, 16, 2 |
| p50 slowdown | 1.11, 1.11, 1.13 | 1.09, 1.09, 1.06 | 1.16, 1.19 |
| p99 slowdown | 1.85, 2.07, 1.80 | 1.47, 1.39, 1.31 | 1.66, 1.73 |
| Ideal p99 | 1.55, 1.63, 1.53 | 1.10, 1.11, 1.04 | 1.04, 1.00 |
| CPU per task, Caravel's processes, ms | 2.13, 2.10, 2.14 | 2.14, 2.10, 1.93 | 2.24, 2.24 |
| Of that (seed 2): worker, executor, store, client | 1.31, 0.40, 0.36, 0.03 | 1.36, 0.41, 0.31, 0.03 | 1.45, 0.40, 0.36, 0.03 |
| CPU per task, whole machines, ms | 3.80, 3.73, 3.79 | 3.75, 3.67, 3.44 | 4.04, 4.04 |
| Highest steal time of a machine (medians: 1 to 2%) | 28% | 12% | 25% |
| Warm-up run of 12 s: p50, p99 | 1.17, 2.30 | 1.06, 1.65 | 1.12, 1.44 |
| Seed 2 with 1 ms added each way: p50, p99 | 1.16, 2.00 | 1.09, 1.45 | not run |
| `43ccbf2` on the same machines, seed 2: p50, p99, CPU ms | 1.15, 2.20, 2.13 | 1.08, 1.49, 2.08 | not run |
| p99 of the next section's runs, trace runs excluded | 2.29, 2.88, 2.58 | 1.61, 1.70, 1.48 | 1.72, 1.68 |

**On this mix the slowdown goal is met at 1,000 workers and missed at 4,000.** A mean critical path has
0.3 to 0.4 s of commits and queueing at 1,000, and 0.9 to 1.0 s at 4,000. The cause was not isolated; store
machines had 8 cores at 1,000 and 6 at the other sizes. In the next section, trace runs add 0.1 to 0.3 to
p99 at these two sizes, so the full mix probably misses at 1,000 too.

**CPU per task is within 20%:** the highest run is 16% above the lowest.

**Little of the difference from the next section is shown to come from the scheduling changes.** `43ccbf2`
precedes them, and its one run per size is close to the new commit's, with the same CPU at 250 and 1,000.

The [broadcast on capped links](separate-machines.md) was repeated five times on 100 machines, now with Reno
(the machines' default is BBR). One reader took 1.39 s (1.02-2.07) and 64 took 3.78 s (2.96-3.93). The ratio
of 2.7 meets the goal of 4, but is worse than the earlier 2.1. Reno's own effect was not measured.

## First results, with the traces

Commit `fcc9e5d`, 40 s of arrivals, one figure per seed. Every run was correct.

| Workers | 250 | 1,000 | 3,920 |
|---|---|---|---|
| Tasks/s, shards | 3,750, 1 | 15,000, 4 | 60,000, 16 |
| Worker, store and client machines | 7, 3, 1 | 25, 4, 1 | 98, 16, 2 |
| Runs | 401 | 1,501 | 4,225 |
| p50 slowdown | 1.26, 1.30, 1.31 | 1.12, 1.22, 1.13 | 1.26, 1.26 |
| p99 slowdown | 2.38, 2.88, 3.31 | 1.71, 1.99, 1.79 | 2.00, 1.87 |
| Ideal p99 | 1.59, 1.63, 1.57 | 1.09, 1.10, 1.05 | 1.04, 1.01 |
| CPU per task, Caravel's processes, ms | 1.93, 1.87, 1.86 | 2.33, 2.33, 2.28 | 2.50, 2.40 |
| Of that (seed 2): worker, executor, store, client | 1.16, 0.40, 0.29, 0.02 | 1.51, 0.44, 0.35, 0.02 | 1.55, 0.44, 0.38, 0.03 |
| CPU per task, whole machines, ms | 3.49, 3.34, 3.33 | 3.91, 3.94, 3.84 | 4.46, 4.32 |
| Seed 2 with 1 ms added each way: p50, p99 | 1.34, 2.56 | 1.23, 2.08 | not run |

Two of the 100 worker machines failed during set-up, so 3,920 workers carried the load of 4,000. An
earlier run of 30 s on all 100 (`651a51b`, with message counters) gave p50 1.17, p99 2.41 and 2.69 ms.

**The slowdown goal is missed at both sizes.** The tail is mostly the seismology trace, a fan-out and a
join with a short critical path, on which a fixed delay weighs most. At 1,000 workers and seed 1, a mean
critical path has 3.8 s of execution, 0.8 s of commits and queueing, and 0.15 s of submission and
reading. How much of that a real network would remove was not measured.

**CPU per task grows by 5% from 1,000 to 4,000 workers, but by 30% from 250,** which misses the 20%. Most
of the step is in the workers, between one shard and four. Polling more shards is one cause. The 250
workers also ran on other machines, at 9 per core; the two effects were not separated.

## Steps at 1,000 workers

Single runs of 25 s with the same 335 arrivals (ideal p99: 1.10), except for the first row.

| State | Shards | p50 | p99 | Caravel's CPU per task |
|---|---|---|---|---|
| Libraries shipped with every run by mistake (30 s, no warm-up) | 2 | 6.18 | 16.6 | 3.76 ms |
| Libraries in `site-packages` | 2 | 1.69 | 3.61 | 2.64 ms |
| Twice the shards, two leaders on one machine | 4 | 1.21 | 2.24 | 2.90 ms |
| Balanced leaders, shards polled in turn (no warm-up) | 4 | 1.14 | 2.27 | 3.11 ms |
| Announcements in proportion to the backlog, and other per-task savings | 4 | 1.14 | 1.84 | 2.49 ms |

**The first result was a set-up error.** The libraries were installed with `pip install --target`,
so the client took them for the user's own modules and shipped 3.6 MB. Every worker read that blob from
the replicas, which saturated their links. The first guess, page faults of fresh virtual machines,
was wrong; a profile of a leader showed `read_chunk`. The limit is real, however: code is not
relayed, so a new version costs the store its size times the worker count.

**Two shards do not carry 15,000 tasks/s here.** Both leaders were at 100% of a core. A leader
received 5.4 packets per task, TCP acknowledgements included, and a third of its profile was
socket writes, TLS and the event loop. Group commit amortizes the log, but not that. At 3,750 tasks/s
per shard a leader still uses 70 to 90% of a core, so all sizes use that ratio.

**Most pulls found nothing.** Counting messages by type gave, per task, 0.67 announcements, 0.81 pulls
and as many replies, against 0.31 claims. After the change in [placement.md](placement.md) they were
0.37 and 0.28, and the messages between workers fell from 2.5 to 1.1 per task.

## What grew with the cluster

**Heartbeats.** Under load every worker takes part in some run of every shard, and it sent each shard
a heartbeat every 0.7 s. That is 0.1 per task with one shard, and would be 1.5 with 16: more than the
commits. Now a shard gets a heartbeat when the worker owns a task there that it does not hold, or
holds one and has sent nothing for 0.5 s. Two further shards are polled in turn. Up to two shards
nothing changes. With 16 shards the count was 0.72 per task, including the idle time between runs; the
old rule was not run at that size. The price: a paused worker that only holds outputs is suspected
after 2 s per two shards. A reader of such an output still gives up on it after 1.5 s.

**Accepting connections.** After a leader was killed, its shard's runs were delayed by 5 to 8.6 s,
although the shard needed only one election. A server of uvloop accepts one connection per event loop
iteration (10 of 100 waiting connections in 10 iterations), and the iterations of a new leader are
long. `transport/acceptor.py` accepts 64 per iteration.

| 1,000 workers at 15,000 tasks/s, one run each | Largest delay of a run on that shard | p99 slowdown |
|---|---|---|
| No leader fault (any shard) | 2.5 s | 1.84 |
| Leader killed, one connection per iteration | 8.6 s or more | 5.68 |
| Leader killed, batches | 3.4 s | 2.26 |
| Leader paused for 5 s, batches | 4.4 s | 2.50 |

**Leader balance.** `caravel shard balance` chose greedily, shard by shard. With each shard on three of
four machines, it left two leaders on one machine and none on another. It now searches for chains of
transfers.

## Measurement errors to avoid

- The first run after a start touches new memory on every machine at once. Five of 100 machines
  did not answer fetches for over 1.5 s then. All results follow a warm-up run.
- `py-spy --native` stops the process for each sample. On a loaded leader that caused an election.
- Clocks differ by up to tens of milliseconds, so time moves between the `commit` and `queue` phases of
  a critical path. Their sum and the slowdown, which one client's clock measures, are unaffected.
- Copy the WfInstances traces to the client machines, and check that `slowdown_by_shape` of the
  warm-up run lists `montage` and `seismology`.
