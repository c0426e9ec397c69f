# Measuring workers' speeds

## Problem

At the scaled peak, one machine of 250 caused 17% of all delay. Its host withheld up to 57% of its CPU time, and it had one of the fastest links.
[The rule on slow fetches](slow-machines.md) saw only inbound rates, took up to 30 s, and blamed the readers of a slow holder.
With one of 17 workers stopped for 90 ms of every 100, runs of chains took 5.6 to 7.4 times as long as without it.

## Decision

**A worker measures what its machine withholds, never how long its tasks take. A probe confirms a low link rate. One leader compares the speeds.**
docs/slow-workers.md has the rules. The old rule is deleted, so `experiments/placement-under-overload/model.py` runs only at 0.5.0.

### CPU

These options were compared by argument. Only the last was built.

| Option | Why not |
|---|---|
| Task durations against the function's mean | Blames dense tiles and slow services. An excluded worker has no tasks, so no evidence. |
| A timed fixed computation | On virtual machines, 0.1 ms of work took either 50-60 or 95-125 us, and a healthy machine switched within seconds. It also misses stops. |
| The executors' time in the run queue | Blames a worker's own load. On a shared machine, an idle worker looks fast beside a busy one. |
| The cgroup's throttling counters | Among equal containers, the busy ones are throttled and the idle ones are not. The quota per slot is equal for all. |
| **Kernel counters and late timers** | Chosen. It misses slower processor models. |

A stop leaves no counter, so timers with exponential delays sample it. Such a timer expires once per mean interval of stopped time. So each late one counts its lateness plus
that interval, which is unbiased for any interval. That lets an idle worker use 0.3 s, and a busy or recently stalled one 0.02 s. The loop's own CPU time and its time
in the run queue are subtracted. That hides part of short stops: 20 ms of each 40 read as a speed of 0.41 to 0.59.

Workers and executors have a positive niceness, so the `user` column of `/proc/stat` is exactly the other processes' time. No process list is needed.

### Links

An achieved rate is only a lower bound, so it can clear a link but not convict it. A low one causes a probe with four other hosts at once, which reads the interface's counters.
So neither a slow peer nor other traffic lowers the result. The hooks in the data plane are one `PeakRate` in each existing meter.

### One leader

If every leader compared, each change would cost a message per shard, up to 274,000 per second for 4,000 workers and 48 shards. The verdicts could also differ.
So workers report changes to shard 0 only, and send their load to all shards only when the verdict changes.

## Wrong guesses

- **All of a neighbor's CPU time is a loss.** On six virtual machines with a third of their cores in use, healthy workers were slow for 7.6 and 2.6 of about 180 worker-seconds.
  The probable cause is the tunnel that carries their own traffic; those logs did not yet name causes. Neighbors now count only near saturation, and kernel time never.
- **Steal time is rare.** On 80 virtual machines, the limit of a tenth was always reached (390 to 490 worker-seconds per trial), and workers replaced each other about every second.
  Each verdict in the logs' kept ends was for steal time. See below.
- **The samples are free.** An idle worker went from 0.023% of a core to 0.172%, mostly to find its cgroup's files with cold caches. Reading the quota every 7 s while idle,
  an open `/proc/stat` and longer timer intervals give 0.107%.
- **All of a probe's streams have sockets once two have answered.** That error ended a worker on real machines. Any error now ends only the probe.
- **Six intervals per link rate.** Verdicts took 3.2 to 5.1 s. With four they take 1.6 to 3.9 s, and once 6.1 s, whose cause was not traced.

## How much steal time is slow?

`experiments/worker-speeds/replay_steal_rules.py` replays rules on a record of 0.5.0 with 80 machines, whose mean steal time was 9% beside 27% of use. The window is 2 s, and the limit a tenth.
A delay is a task's time from its fetch to its commit, beyond its duration. The replay has no feedback.

| Steal time as a share of | Slow below | Slow share | Verdicts in 30 s | Delay on slow / other workers, s |
|---|---|---|---|---|
| The requested time | 2/3 of the median | 10.0% | 23 | 0.37 / 0.22 |
| | 1/2 | 7.5% | 18 | 0.39 / 0.23 |
| **All cores' time** | **2/3** | 7.5% | 18 | 0.39 / 0.23 |
| | 1/2 | 2.2% | 6 | 0.57 / 0.23 |

So the verdicts were true, but a tenth of the slots is a high price for 0.15 s: these tasks mostly sleep. With the first rule, the mix on 80 machines had p50 / p99 of 1.70 / 3.38, and 1.69 / 3.10 with
at most one worker excluded. Those are single trials, and within noise. **So exclusion has shown no gain on such machines yet.**

Steal time is now a share of a core per slot, which equals the first rule for tasks that compute. The limit is 5%, and a worker must be 1.5 times slower to replace one at the limit.
A threshold of 1/2 would miss a worker that is stopped half of the time. **These three changes have not run on separate machines.**

## Results on one machine

All use two cores of a shared machine.

**One of 17 workers is stopped for 90 ms of every 100.** Runs have 64 chains of 4 tasks of 0.3 s. Cells are the mean of 8 runs over the mean before the stops.

| Version | Ratio | The first run; later ones, s |
|---|---|---|
| 0.5.0 | 7.4, 5.6, 6.7 | 10.1; 9.5 to 11.1, in the first trial |
| Samples omit the worker | 1.9 | 9.6; 1.4 |
| Its successors and queued tasks leave too | 1.2, 1.2, 1.2; an earlier trial had 1.4 | 3.3 to 3.5; 1.4 |

**Time to a verdict,** by `experiments/worker-speeds/measure_detection.py`, with 6 workers under load. No other worker was ever blamed, and no verdict lapsed within 8 s.

| Fault | Verdict, s | Recovery, s |
|---|---|---|
| Stopped for 500 ms of each 1,000 | 2.1, 2.2, 2.2, 3.1 | 2.9 to 3.0 |
| 90 of each 100 | 1.8, 2.3, 2.3 | 3.4 to 3.5 |
| 20 of each 40 | 2.9, 3.0, 3.6 | 3.2 |
| A quota of 0.3 cores | 2.1, 2.2, 2.4, 2.8 | 3.2 |
| A process that spins on its core | 2.1, 2.2, 2.4, 2.4 | 3.2 |
| A fifth of the uplink | 1.7, 1.8, 2.5, 3.3 | 7.4 |
| A fifth of the downlink | 1.6, 2.9, 3.9, **6.1** | 5.4 to 9.4 |
| Three foreign flows in each direction; tasks that saturate the cores | None in 20 s | |

**False verdicts.** Five trials of `benchmarks.mix --mix rasters` with equal workers had none in over 3,400 worker-seconds. They had 10 or 20 workers, on loopback or links
of 100 or 400 Mbit/s, and used 82 to 99% of the CPUs. Three ran beside the whole test suite. A trial with links had 11 to 15 probes, mostly for the first medians.

**The mix with one slow worker of 10.** Cells are slowdown p50 / p90 / maximum, of only 15 or 16 runs. Without verdicts, both thresholds are 0, and placement still uses the link rates.

    benchmarks/isolated python -m benchmarks.mix --mix rasters --workers 10 --slots 4 --rate 24 --scale 0.1 --link-mbit 400 \
        --max-run-size 60 --duration 35 --clients 1 --fault none --seed SEED --slow-cpu 3

| Seed | `--slow-cpu 3` | Without verdicts | `--slow-uplink-mbit 40` | Without verdicts |
|---|---|---|---|---|
| 21 | 1.52 / 1.96 / 2.09 | 1.46 / 3.74 / 4.32 | 1.62 / 2.62 / 2.77 | 1.52 / 2.84 / 3.08 |
| 22 | 1.67 / 2.82 / 3.72 | 1.89 / 3.02 / 3.70 | 1.64 / 3.00 / 3.23 | 2.16 / 3.35 / 4.48 |
| 23 | 1.83 / 4.17 / **6.16** | 1.50 / 4.75 / 4.87 | 1.65 / **4.36** / 4.83 | 1.56 / 3.62 / 4.91 |

p90 is lower in five of six pairs, and p50 in two. Six earlier pairs at `--rate 28`, most on a saturated machine, had a lower p90 in all six and a lower p50 in four.
The slow uplink was noticed only after 10 to 25 s, since a worker needs transfers to have a rate.

**A comparison of 4,000 workers** takes 5 to 6.5 ms, every 0.2 s while reports arrive, and otherwise nothing (`measure_comparison.py`). That is up to 3% of one leader.

## Late executor starts

With an import that hangs on one machine, the tasks in its slots waited without end. They now move after a second, to a peer that has had the function.
No executor has received them, so nothing is repeated. A move to any peer was rejected: where imports or an environment take a minute everywhere, it would only restart them.

## Open

- A function that has never finished on the shard does not move. That needs a peer that starts an executor without owning the task.
- A worker with a hung import keeps getting tasks, and delays each by 1 to 2 s.
- Nobody probes an unused link. An idle worker with a slow link is found by its first transfers.
- The loss to a slow CPU depends on how much a task computes, and the price ignores that.
