# A user's backlog, recent usage, and the ablation of scheduling rules

## Problems

1. The slowest run of one user's backlog had a slowdown of 7.0, against 4.8 in 0.2.1 and an ideal of 5.5.
2. Small runs that were submitted three at a time [passed another user's equal work](caveat-review.md#claims-about-fairness).
3. A flood of long tasks at twice the peak had no benchmark, and the model had never run 4,000 workers.
4. The scheduler's rules had not become fewer.

The first two are fixed, and the flood meets its goal on one seed. **The model misses the goals for scale, and no rule was deleted.**

The model is `experiments/placement-under-overload/model.py`. The other scripts are in `experiments/fairness-and-rules/`.
"Before" is 24dd90e. "Trial" is that plus these changes, but without four rules that were [restored later](#the-deletions-were-reverted).

## One user's backlog

A run's key counts its user's other runs. So all runs of a backlog had about the same key, shared the slots, and ended together.
The run with the smallest bound then had the largest slowdown. A run now has a second key, from its own work and bound, which orders it
among its user's runs only. By itself, that lowered the model's slowest run from 6.93 to 4.88, and left the small runs' mean at 1.142.

`benchmarks.mix --workers 48 --shards 2 --clients 4 --scenario backlog --duration 12 --fault none`, once each. For the last two seeds,
the three versions ran at the same time, on 10 cores each. Cells are before; trial; 0.2.1.

| Seed | Ideal | Slowest run | Slowest small run of other users | Tasks/s until the last run ends |
|---|---|---|---|---|
| 1001 ([earlier figures](release-timings-0.4.md#a-backlog)) | 5.47 | 7.02; **5.55**; 4.79 | 1.16; 1.20; 1.20 | |
| 2002 | 7.37 | 9.50; **4.93**; 5.01 | 1.23; 1.13; 1.29 | 711; 643; 720 |
| 2003 | 7.03 | 8.77; **4.85**; 5.91 | 1.46; 1.39; 1.29 | 778; 712; 767 |
| 2004 | 6.04 | 6.85; **5.29**; 5.15 | 1.21; 1.30; 1.31 | 664; 634; 648 |

The final source had 5.79 on seed 1001, and 1.23 for the slowest small run.

**The whole backlog ends 5 to 11% later,** probably because no other run overlaps the narrow stages of the last one.

## Recent usage

Each leader keeps a leaky bucket per user and pool. A finished run adds its slot time, up to one second of the pool. The bucket drains at
a quarter of the pool's rate, and holds 15 s. Leaders send each other the increments with their backlog reports.

| Ada's run, s (`measure_fairness.py`, on a loaded machine; 4.2 s alone) | Before | Trial |
|---|---|---|
| Bob submits equal work as one run | 5.7, 6.1, 6.0 | 5.8, 6.6, 8.7 |
| As 16 runs at once | 5.1, 5.5, 6.5 | 5.8, 6.5, 6.6 |
| Three at a time | 8.5, 8.4, 8.5 | **6.6, 7.0, 7.4** |
| (Bob's time for those) | 5.0, 4.8, 5.2 | 7.7, 8.2, 8.1 |
| 80 runs, three at a time | 10.4, 10.1, 10.3 | **6.7, 6.9, 7.1** |

Bob no longer gains. Ada still loses about a second, because the bucket must fill first. In the simulator (`simulate_stream.py`), runs of
4, 16 and 60 s took 8.3, 32.0 and 120 s beside such a stream, and now take 7.0, 25.8 and 102.5.

| Model | With the bucket | Without |
|---|---|---|
| `overload`, two seeds: mean; p50; p99 | 1.830; 1.67; 3.63 | 1.823; 1.64; 3.68 |
| `full-mix`, six seeds | 1.455; 1.30; 2.77 | 1.454; 1.31; 2.74 |

These have 20 s of arrivals, so a steady state of minutes was not simulated.

- **Exponential decay** over 10 s was prototyped, and changed nothing in 16 s of the mix. By calculation, the mix's busiest user, with 11% of
  the pool, would stay above the threshold of one second. A bucket that drains faster than that user fills it stays nearly empty.
- **The uncounted second is now a threshold,** and no longer deducted. That gave the same figures on four seeds of `small-mix`, and splitting a
  larger backlog again lowers no key. Without any threshold, the mean rises by 1.0%.
- The first version missed much of each small run's work, because the commits of a run's last log entry reached no estimate.

## A flood of long tasks

```sh
python -m benchmarks.mix --workers 128 --shards 4 --clients 4 --scenario flood --duration 60 --timeout 15 --fault none --seed 2001
```

The offered slot time is 1.7 times the capacity. On average 80% is from one user, whose tasks last 0.6 to 10 s. One measurement each:

| | Goal | Trial | 0.2.1 |
|---|---|---|---|
| Slot time in functions, from 10 to 60 s | 95% | 96.7% | 98.7% |
| Other users' 58 small runs: p50; slowest | p99 2 | 1.13; 1.89 | 2.21; 4.34 |
| GB after 20, 40 and 60 s | Bounded | 13.0, 13.4, 13.8 | 6.0, 6.4, 6.7 |

58 runs are too few for a p99. About 50 of the 247 runs were unfinished at the timeout, so their results were not checked.

## Scale in the model

The cases `scale-*` have 15 tasks/s per worker for 12 s, one shard per 83 workers, and seed 403. One simulation each, of the trial:

| Workers | p50 / p99 | Ideal p99 | Ratio (goal 1.3) | Leader packets per task | Leader µs per task | Heartbeats; loads per task |
|---|---|---|---|---|---|---|
| 250 | 1.32 / 1.91 | 1.68 | 1.14 | 3.34 | 349 | 0.23; 1.55 |
| 1,000 | 1.36 / 2.69 | 1.93 | **1.39** | **3.97** | **387** | 0.39; 1.99 |
| 4,000 | 1.45 / 2.56 | 1.65 | **1.55** | **6.77** | **591** | 1.02; 3.85 |

**Messages per task do not stay within 10%.** Heartbeats and load reports grow, because a worker sends both to each shard.
The figures include each worker's registration with each shard: 0.24 registrations per task at 4,000 workers, and 0.01 at 250.

## Each rule by itself

`ablate_rules.py --random 90` removes each of 24 rules with probability 0.3, and fits the effects over 90 simulations per case. Cells are the
percent change of the mean slowdown, and of the fetched bytes, without the rule. `placement.py` and the memory budget were not ablated.

| Rule (`rules.toml`) | `small-mix` | `wide-runs` | `hot-inputs` | `exchange` | Decision |
|---|---|---|---|---|---|
| (Standard error) | 0.1; 0.4 | 0.3; 2.6 | 0.7; 0.4 | 0.2; 1.1 | |
| `move_cost_factor` | -0.2; +3.1 | +0.1; +3.0 | +1.3; +0.9 | -2.0; +5.5 | Kept |
| `epoch_cost` | -0.3; +1.9 | -0.1; +0.3 | -3.2; +1.9 | +0.2; +0.2 | Kept: it bounds repeated moves |
| `readers_per_slot` | -0.2; +5.8 | -0.1; +6.1 | -1.9; +9.6 | -0.8; +1.0 | Kept |
| `fan_out_spreading` | +0.2; +0.7 | -0.6; +2.9 | +9.5; +6.1 | -0.1; -0.2 | Kept |
| `local_task_search` | +0.1; +0.1 | +0.1; +8.8 | +4.4; +1.7 | +0.0; +0.0 | Kept |
| `backpressure` | +0.1; -0.4 | +0.5; -3.3 | +0.1; -0.1 | +0.0; +2.6 | Kept: it bounds memory |
| `duration_deviation` | -0.0; -0.1 | +0.3; -0.3 | -0.0; +0.1 | -1.6; +1.7 | Deleted and restored |
| `successor_backlogs` | +0.1; +2.6 | +0.3; +2.2 | -0.3; +0.6 | +0.6; -1.2 | Kept |
| `reported_reservations` | +0.1; -0.0 | +0.5; +2.9 | +0.4; +0.3 | +0.1; -0.8 | Kept: [real processes needed it](placement-under-overload.md) |
| `fetch_reservations` | +0.1; -0.6 | +0.6; +1.9 | -0.9; -0.3 | +0.0; +0.0 | Kept: layers take 3.64 s without it |
| `successor_share` | +0.1; +0.7 | +0.1; -2.0 | +0.2; -0.0 | -0.3; -0.7 | Deleted and restored |
| `whole_group_share` | +0.2; -0.8 | +0.1; -1.3 | -1.0; -0.7 | +0.2; +0.5 | Deleted and restored |
| `align_cut` | +0.1; +1.6 | -0.4; +8.7 | -0.2; -0.2 | -0.1; -0.2 | Kept |
| `compared_copies` | -0.1; +0.3 | -0.2; +3.5 | -0.5; +2.4 | +0.4; +0.1 | Kept |
| `sibling_cost` | -0.1; +1.2 | +0.5; +8.1 | -0.3; +0.4 | -2.8; +7.7 | Kept |
| `collection_interval` | +0.1; -0.2 | +0.3; +4.4 | -0.1; +0.4 | +0.3; +1.3 | Kept: the choice of collectors was being changed |
| `sibling_prefetch_limit` | -0.0; +2.2 | -0.0; +8.0 | +0.3; +0.1 | +0.0; +0.2 | Kept |
| `key_lifetime` | +0.3; +1.2 | -0.3; +8.3 | -0.6; +0.5 | +0.1; -0.1 | Kept |
| `ready_share` | -0.1; +0.0 | -0.4; +1.3 | +2.2; -0.5 | +0.0; -0.2 | Deleted and restored |
| `uncounted_backlog` | +1.0; +0.8 | +0.9; -0.1 | -0.9; +0.4 | -0.2; +1.6 | Kept |
| `join_reopening` | +0.0; +0.5 | -0.2; +4.3 | +1.0; -0.8 | +0.4; -0.2 | Kept, as `collection_interval` |
| `wide_joins_per_input` | -0.0; -0.1 | -0.4; -0.3 | +0.4; -0.5 | +0.2; +0.2 | Kept, as `collection_interval` |
| `move_latency` | -0.1; +1.8 | -0.3; -0.2 | -0.5; -1.2 | -0.1; +0.0 | Replaced by the peer's measured commit latency (mean 1.407 for 1.411), and restored |
| `old_load_penalty` | +0.7; +3.0 | +0.6; +4.6 | +0.2; -6.3 | +0.6; +1.3 | Kept |

"Layers" is a small run on a full cluster in the simulator (`simulate_small_runs.py`), which takes 3.18 s with all rules.
The model has no worker CPU, memory or faults, so it cannot justify deleting a rule that exists for those.

A link weight of up to 40 instead of 15, with slope 7, would keep a wide run's task with its 30 MB input behind a queue of 1 s, as 0.3.0 did.
It saved 7% of the bytes of `hot-inputs`, and slowed `exchange` by 3.3%. The weight stays, and its test now bounds the threshold from both sides.

### The deletions were reverted

Commit 44baab4 has them. They were neutral in the model. Without the successor share, a small fork and join even took 2.35 s instead of 3.07
in the simulator. On real processes the trial was worse:

```sh
python -m benchmarks.mix --workers 40 --shards 2 --clients 2 --rate 640 --max-run-size 500 --scale 0.01 --duration 20 --fault none
```

Both versions ran at the same time, on 15 cores each. Cells are before; trial.

| Seed | Mean queue time on the critical path, s | Small runs' p50 | Idle slot time while tasks wait, % |
|---|---|---|---|
| 12 | 1.89; 1.98 | 1.38; 1.48 | 3.6; 4.5 |
| 13 | 3.54; 4.02 | 1.82; 1.91 | 6.7; 8.3 |
| 14 | 1.75; 2.02 | 1.43; 1.47 | 6.8; 8.1 |

With the ready share and the successor share restored, in a later series in which both versions were faster:

| Seed | Queue time, s | Small runs' p50 | Idle, % |
|---|---|---|---|
| 12 | 1.62; 1.69 | 1.29; 1.35 | 2.2; 2.3 |
| 13 | 2.13; 2.21 | 1.42; 1.45 | 1.5; 1.8 |
| 14 | 1.08; 1.12 | 1.14; 1.16 | 2.4; 2.5 |

That is still 3 to 4% worse on every seed. The trial always had the same cores, which may explain it. But nothing confirmed the other
deletions or the measured latency, so they were reverted too. The final source was not compared on this mix.
With a prototype of the second key and of recent usage alone, the model's `small-mix` had a mean of 1.330 on five seeds, as before.

**Wrong guess:** a rule without an effect in the model has none on real processes.

## Cost per task

No-op throughput, alternating: 101, 91 and 70 thousand tasks/s before, and 137, 75 and 85 in the trial. That noise resolves no difference.
The recent link rate is now computed once per sample instead of at every tick, and is read when a load is sent.
