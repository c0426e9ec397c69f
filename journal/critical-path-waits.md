# Waits for a slot on the critical path

## Problem

At 1,000 workers and 91% load, the slowdown was 1.43 / 2.87 (p50 / p99) against the ideal's 1.03 / 1.96. The goal is a p50 of 1.15, and a p99 of 1.3
times the ideal's. The mean critical path had 3,317 ms of functions, **1,496 ms of waiting for a slot,** and 473 ms of everything else.

## Decision

**The scheduler is unchanged, and the goal is still missed.** No option lowered the modelled mean slowdown by more than about 0.01 by itself, of an excess of 0.4.
The best combination gained 0.04 at 1,000 workers, with 15% more bytes and no better p99. The best single option adds two constants, gained 0.01 on
held-out seeds, and could not be confirmed on real processes. A broader form of it had already [lost there](placement-under-overload.md#each-rule-by-itself-on-real-processes).

**Commit latency has the largest effect that was found.** Log rounds of 4 + 4 ms for 12 + 18 ms lower the p50 from 1.37 to 1.27.

## Method

The model is `experiments/placement-under-overload/model.py`: the production scheduler and leader on a fake clock, without faults or worker CPU.
Its case `peak` has 128 workers, 12 shards and 2,048 tasks/s for 20 s. "Real costs" is the variant `ROUND_INTERVAL_S=0.012+REPLICATION_S=0.018+DISPATCH_S=0.01`, which
has about the measured commit latency of 30 ms. With it, `whole-peak` (1,000 workers, 16 s) gives 1.47 / 2.86, against an ideal of 1.01 / 2.23.

The other files are in `experiments/critical-path-waits/`.

| File | Purpose |
|---|---|
| `trace_waits.py` | Runs the model, and attributes the delays on each run's critical path |
| `central_orders.py` | Compares queue orders under one global queue, without placement or transfers |
| `factorial.py` | Enables a random half of the options in each simulation, and fits the effect of each |
| `options.patch` | The options, as constants of `trial_options`. It applies to 2d85fa4. |
| `commit-reservations.patch` | The best option by itself. It passes the simulator's fair-sharing, scheduling and recovery-delay tests. |

## Where the time goes

Real costs, seeds 1 to 12. Delays are ms per run.

| Runs by slowdown | Slowdown (ideal) | Tasks | Slot: root | First fan-out | Kept successors | Delegated successors | Commits | Fetches that ended last | Starts |
|---|---|---|---|---|---|---|---|---|---|
| p30 to p70 | 1.38 (1.05) | 197 | 26 | 397 | 281 | 113 | 181 | 85 | 86 |
| Above p95 | 2.25 (1.68) | 425 | 48 | **1,839** | 352 | 110 | 166 | 82 | 73 |

- **The slowest runs are large, and their first fan-out waits.** The ideal delays them too.
- **Free slots explain little.** The cluster had more spare slots than queued tasks during 16% of the median runs' waits, and 1% of the slowest runs'.
- **Most waits are priority inversions between workers.** During 72% and 90% of them, over a fifth of the starts were of clearly less urgent runs.
  That overstates it for long waits, because the trace uses the key at the task's start, which has aged.
- Single histories showed 5 to 8 tasks delegated on a load 0.3 to 0.8 s old, and 1 to 4 tasks of a fan-out that waited for over 1 s beside more urgent chains.
  A stage ends with its last task, so one such worker delays the run.

| Bounds, on the same seeds | p50 / p99 (ideal 1.01 / 1.92) | Mean |
|---|---|---|
| Real costs | 1.37 / 2.34 | 1.444 |
| Exact loads and keys | 1.35 / 2.28 | 1.417 |
| Links 100 times as fast | 1.29 / 2.31 | 1.380 |
| Both | 1.28 / 2.30 | 1.358 |
| Log rounds of 4 + 4 ms | 1.27 / 2.24 | 1.357 |
| One global queue, no transfers, 30 ms per commit and 25 ms of slot time per start | 1.16 / 2.00 | 1.256 |

So at these latencies, even a central scheduler without transfers just misses a p50 of 1.15. The global queue's quantiles are means over the seeds, and the model's are pooled.

## Queue orders under one global queue

A task's own slowdown is its run's age plus its own remaining path, over the run's bound. It is lower for a task with slack.

| Key | p50 / p99 | Mean |
|---|---|---|
| Production: ln(work x sqrt(ready share)) - 4 ln(the run's slowdown) | 1.162 / 2.00 | 1.256 |
| With the task's own slowdown | 1.162 / 1.96 | 1.253 |
| Only the task's own slowdown: least relative slack first | 1.314 / 2.03 | 1.346 |
| Deadlines like the ideal's | 1.204 / 2.09 | 1.281 |
| Only the remaining work | 1.149 / 2.37 | 1.238 |
| ln(uncommitted tasks at this height or above) - 4 ln(own slowdown) | 1.159 / 2.01 | 1.250 |
| The same with weights of 0; 2; 8 | 1.147 / 2.77; 1.151 / 2.14; 1.197 / 1.92 | 1.245; 1.242; 1.269 |

## Each option by itself

Fitted changes with real costs, on seeds 1, 3, 4 and 5. The base has a mean of 1.42, 430 kB and 3.8 leader packets per task. **The standard errors are 0.002 for the mean, 0.002 to
0.004 for the middle runs, 0.01 for the slowest runs, 4 kB and 0.02 packets.** The first table is from 72 simulations.

| Option | Mean | p40 to p60 | Above p95 | kB | Packets |
|---|---|---|---|---|---|
| **Reserve a slot for a commit or a fetch, if the more urgent task would wait 3 times as long** | -0.011 | -0.015 | -0.017 | -5 | -0.01 |
| Spread tasks: each further slot of an old load counts as later | -0.009 | -0.006 | -0.020 | +33 | +0.13 |
| Move tasks whose inputs were fetched, too | -0.006 | -0.006 | +0.006 | +40 | +0.22 |
| Earlier moves do not raise a move's cost | -0.004 | -0.007 | +0.019 | +17 | +0.10 |
| Stragglers first: a lower key for the few tasks left at a height | -0.003 | 0.000 | -0.014 | +4 | +0.06 |
| Tasks with slack yield to other runs | -0.001 | -0.003 | -0.006 | +34 | +0.10 |
| Runs with a short bound first | +0.003 | +0.006 | -0.025 | +11 | +0.02 |
| Aging only above a slowdown of 1.35, with weight 6 | +0.002 | +0.002 | -0.006 | +13 | -0.04 |
| The ready share, for its square root | +0.005 | +0.002 | +0.019 | +5 | 0.00 |
| An urgency margin of 0.1 | 0.000 | +0.004 | -0.017 | +26 | +0.30 |
| A running task's successor counts toward its slot's time | -0.001 | -0.003 | +0.005 | +24 | -0.07 |
| Samples of 32 workers | -0.001 | 0.000 | -0.012 | +10 | +0.11 |
| The leader compares a load with 8 move requests | -0.003 | 0.000 | -0.016 | +8 | +0.06 |
| Request a move for a smaller gain | 0.000 | +0.002 | +0.003 | +17 | +0.23 |
| A task is late as soon as it waits | +0.002 | +0.003 | +0.007 | +26 | +0.11 |
| The cost adds the fetch to the wait | +0.003 | +0.001 | +0.015 | -17 | 0.00 |
| No substitution of queued tasks | -0.003 | -0.005 | 0.000 | 0 | -0.01 |
| Merges do not go first | 0.000 | +0.001 | -0.010 | -3 | -0.04 |
| No cost for parting siblings | +0.001 | -0.001 | +0.001 | +8 | 0.00 |
| A batch takes only slots that are free at the same time | 0.000 | +0.001 | +0.010 | +8 | +0.03 |

48 further simulations, whose base has the reservations and no substitution:

| Option | Mean | p40 to p60 | Above p95 | kB | Packets |
|---|---|---|---|---|---|
| In a narrow stage, the owners of a join's last 4 inputs all prefetch | -0.007 | -0.013 | -0.004 | +58 | +0.06 |
| A queued run's key falls by 3 per second between summaries | -0.006 | -0.001 | -0.025 | +7 | +0.07 |
| Aging weight 2.5 | -0.005 | -0.017 | +0.042 | -5 | -0.05 |
| Spread twice as strongly | -0.005 | -0.006 | -0.005 | +48 | +0.01 |
| Spread whatever the load's age | -0.004 | -0.004 | -0.011 | +33 | +0.09 |
| Reserve if the task would wait 1.2 times as long | -0.003 | -0.007 | -0.021 | +2 | +0.03 |
| Reserve for any more urgent run | +0.002 | 0.000 | +0.006 | 0 | +0.01 |
| Reserve only for commits | -0.001 | +0.002 | -0.015 | -3 | -0.01 |
| Stragglers first, twice as strongly | 0.000 | -0.001 | -0.022 | +9 | +0.08 |
| The fourth root of the ready share | +0.001 | +0.002 | -0.018 | -2 | -0.02 |
| No search for a later task with local inputs | -0.002 | -0.005 | +0.008 | 0 | 0.00 |
| Batches ignore joins | -0.001 | +0.001 | +0.008 | +12 | -0.01 |

The rules whose removal is neutral here stay. They limit memory and bytes in runs with many tasks per slot, which this case lacks.

The weight of link time was varied at the model's default costs, on seeds 1, 3 and 4. From 0.3, 2 and 6, the means were 1.364, 1.361 and 1.377, with 566, 474 and 398 kB.

## 1,000 workers in the model

Real costs, seed 403, one simulation each, so a p99 difference of 0.1 means little.

| Variant | p50 / p99 | Mean | kB |
|---|---|---|---|
| Unchanged | 1.47 / 2.86 | 1.564 | 488 |
| Aging weight 2 | 1.44 / 3.04 | 1.555 | 482 |
| Reservations for commits, as in all the following rows | 1.46 / 2.91 | 1.552 | 489 |
| Falling keys | 1.46 / 3.03 | 1.560 | 515 |
| Falling keys, spreading | 1.47 / 2.94 | 1.551 | 552 |
| Falling keys, stragglers, 8 requests, successors in slot times | 1.47 / 3.02 | 1.558 | 538 |
| Stragglers, short bounds, aging weight 2 | 1.45 / 2.82 | 1.534 | 503 |
| Aging only above 2, with weight 10 | 1.45 / 2.96 | 1.553 | 513 |
| That aging, more reservations, stragglers, spreading, the fourth root | 1.43 / 2.93 | 1.526 | 560 |

Unchanged rules with no leader CPU for messages gave 1.43 / 2.91 and 1.522, as much as the best combination.

## Reservations for commits

| Model, held-out seeds: p50 / p99, mean | Without | With |
|---|---|---|
| `peak`, seeds 11 to 22 | 1.41 / 2.55, 1.500 | 1.40 / 2.56, 1.491 |
| `overload`, seeds 11 to 13 | 1.79 / 3.82, 1.948 | 1.78 / 3.81, 1.936 |

Real processes on one VM of 32 cores, at bcd23b7, alternating, once each:

```sh
benchmarks/isolated python -m benchmarks.mix --workers 128 --rate 1920 --link-mbit 500 --scale 0.05 \
    --duration 30 --max-run-size 1500 --seed 41
```

| Seed | Ideal | Without | With | CPU seconds that the VM waited for its host |
|---|---|---|---|---|
| 41 | 1.29 / 2.71 | 3.12 / 5.76 | 3.06 / 5.21 | 38, 29 |
| 43 | 1.00 / 1.66 | 2.84 / 5.93 | Timeout after 85 s | 21, 399 |
| 44 | 1.05 / 3.43 | 3.34 / 9.72 | 5.38 / 17.5 | 33, 58 |
| 47 | 1.00 / 1.74 | 3.98 / 7.21 | 2.02 / 3.41 | 29, 0 |
| 48 | 1.01 / 2.29 | 2.00 / 4.46 | 2.70 / 4.74 | 13, 20 |

**This comparison cannot resolve the option.** At 13 to 17 ms of CPU per task, the VM was nearly saturated, and in each pair the run that waited less for the host won.
Commits took 37 to 93 ms at the median, and the slowest of each run took 3 to 14 s, which was not traced. The nine finished runs had no errors.

## Wrong guesses

- **Order by slack would help.** It is neutral even under one global queue, and by itself it is worse than the order by work. Placement that prices a wait by the
  task's slack was therefore not built.
- **Leaders and committers choose the same spare workers.** They do, but exact loads gain only 0.03. That bound still includes decisions within one log round of each other.
- **Idle links should make transfers cheaper.** A lower weight moved 20% more bytes for the same slowdown.
- **Removing several causes would gain more than their sum,** since a stage waits for the worst. Four options that summed to 0.033 gained 0.020 together, at the default costs.
