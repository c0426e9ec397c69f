# A fleet that follows the load

## Problem

The peak is 20 to 50 times the day's mean, and nothing told an operator how many workers a pool needs.

## Demand

`ready_count` was the first candidate, and is wrong in three ways. It ignores `cpus`, `memory` and `resources`. It needs a worker's size, which an empty pool does not show.
And it includes tasks that no further worker would run. So each leader computes `required_worker_count` from its runnable tasks, divided by how many of them fit on the
pool's workers. For an empty pool it takes the largest size in the log, which may overestimate the workers' size until the first one connects.

Tasks that fit no worker would cause a cycle: a worker starts, the demand becomes 0, it is drained, and the demand returns. So any task keeps one worker.

A worker is idle if it owns no task on any shard. Heartbeats were not used, since a worker reports to a shard without its tasks only every 9 s.

## Policy

It grows by the smallest deficit of a short window, and shrinks to the highest demand of a long one, as Kubernetes' stabilization windows do.
Shrinking to the mean utilization was rejected without a measurement: queues, and so that signal, depend on the fleet's size, which closes a feedback loop.

`experiments/autoscaling/model_fleet.py` runs the production policy on the mix's graphs with a scheduler without costs: up to 100 workers of 8 slots, 1,796 runs of
up to 600 tasks, and 150, 1,500 and 150 tasks/s for 120, 180 and 300 s. The work is 31% of the fixed fleet's time. This is a model, with one seed.

| Minimum | Boot, s | Up delay, s | Down delay, s | Worker-seconds | p50 | p99 | Starts |
|---|---|---|---|---|---|---|---|
| 100 (fixed) | | | | 100% | 1.00 | 2.59 | 0 |
| **0** | **2** | **1** | **60** | **58%** | **1.00** | **2.89** | **117** |
| 0 | 2 | 0 | 60 | 63% | 1.00 | 2.79 | 145 |
| 0 | 2 | 3 | 60 | 58% | 1.00 | 3.30 | 111 |
| 0 | 2 | 1 | 0 | 38% | 1.02 | 4.58 | 1,816 |
| 0 | 2 | 1 | 15 | 49% | 1.00 | 3.29 | 214 |
| 0 | 2 | 1 | 300 | 84% | 1.00 | 2.89 | 100 |
| 0 | 30 | 1 | 60 | 64% | 1.00 | 15.90 | 118 |
| 0 | 30 | 0 | 60 | 67% | 1.00 | 15.55 | 136 |
| 40 | 30 | 1 | 60 | 64% | 1.00 | 16.78 | 62 |

- The bold row has the defaults. Without the down delay the fleet oscillates, with 15 times the starts.
- The boot time decides p99 after a tenfold step, and no delay or moderate minimum helps. Only a forecast would, such as raising `--min-workers` before a known peak.

## On a real cluster

`python -m benchmarks.autoscaling` runs the mix on up to 12 workers of 8 slots, on 3 cores. The first attempts shared those cores with tests, and show only that:
p99 was 34.7 and 4.8 for the scaled fleet, and 14.2 for the fixed one, on the same arrivals.

No idle cores were available later either: the whole test suite ran on them at a lower priority. So the load was reduced, to 8 workers, runs of up to 48 tasks, and 10, 100 and
10 tasks/s for 15, 35 and 50 s. The down delay was 15 s. The fleets alternated, on new seeds, and every result was right.

| Seed | Runs | Fixed: worker-seconds | p50 / p99 | Scaled from 0: worker-seconds | p50 / p99 |
|---|---|---|---|---|---|
| 21 | 116 | 800 | 1.76 / 2.51 | 615 | 3.40 / 5.96 |
| 22 | 101 | 800 | 1.60 / 2.51 | 540 | 1.71 / 3.37 |
| 23 | 119 | 800 | 1.47 / 2.18 | 569 | 3.08 / 4.65 |
| Pooled | 336 | 2,400 | 1.60 / 2.51 | 1,724 | 2.94 / 5.68 |

Scaling saved 28% of the worker-seconds, and more than doubled p99. The work itself was 702 worker-seconds. That is far worse than the model, and 336 runs are too few for a p99.
In each trial all 8 workers had been started within 4 s of the step, yet with two seeds the whole peak was twice as slow. The likely cause is that workers which start on saturated cores are
late and cold, and the backlog then outlasts a peak of 35 s. That was not verified.

On an idle 32-core VM the loss is gone. These are the defaults, on d6a3faf1: 12 workers, and 18, 180 and 18 tasks/s for 30, 45 and 75 s. The fleets alternated, and every result was right.

| Seed | Runs | Fixed: worker-seconds | p50 / p99 | Scaled from 0: worker-seconds | p50 / p99 |
|---|---|---|---|---|---|
| 31 | 207 | 1,800 | 1.05 / 1.78 | 1,061 | 1.10 / 1.91 |
| 32 | 238 | 1,800 | 1.25 / 2.66 | 1,099 | 1.39 / 2.67 |
| 33 | 183 | 1,800 | 1.05 / 1.67 | 1,046 | 1.11 / 1.89 |
| Pooled, with p50 to the nearest 0.05 | 628 | 5,400 | 1.10 / 2.60 | 3,206 | 1.15 / 2.59 |

Scaling saves 41%, as in the model. The pooled p99 is that of seed 32, whose peak loads both fleets; on the other two, scaling adds 0.1 and 0.2. The work itself was 1,646 worker-seconds.

## Start commands

A worker does not say which command started it, and a command may be the worker or return at once. So starts are only counted: a new worker ends the oldest, and a failed
command the newest. For the same reason a command is never killed. A restarted or reconnected worker does not count as new, and a new leader gets 15 s to see the idle workers.

Two autoscalers would each start the whole deficit, and exceed `--max-workers`. A lease of 5 s in the leader's memory prevents that in the usual case. It is outside the log,
because losing it costs only surplus workers. Passing the pending starts to the next holder was considered and rejected: if their commands died with the autoscaler, an empty
pool would wait for `--start-timeout`.

## Under faults

`experiments/autoscaling/check_automated_jobs.py` starts two shards without a worker, two servers and two autoscalers. A schedule fires every 3 s, and 120 events arrive in 60 s, each
delivered twice. Every 3 s it kills a worker's command, shard 0's leader, a server or an autoscaler. Then the fleet must reach zero, serve one more event, and reach zero again.
It compares every map, and requires one completed run for each event and each scheduled time.

All three seeds passed, the last two on saturated cores: 121 events each, and 21, 23 and 20 scheduled runs with none missed, under 15 kills. With seed 3 the pool had 5 workers for
8 s, above its limit of 4, since an autoscaler died while a worker started.

## Alert rules

The counters of finished runs and missed schedules are replicated, but only a leader reports them, so each election starts a new series. `increase` per series misses what
happens between two leaders, which is when schedules are missed. The rules therefore take `increase` of a subquery over `max by`. conda-forge's package has no promtool, so CI unpacks Debian's.
