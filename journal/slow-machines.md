# Workers with slow links

[Measured speeds](worker-speeds.md) have replaced this rule.

## Problem

The whole peak on 1,000 workers (250 machines) had a slowdown of 1.56 / 4.03 (p50 / p99), against the ideal's 1.00 / 1.83. Machines without an outlier
had given 1.43 / 2.87. Links averaged 261 MB/s and carried 41 MB/s, but the slowest had 46 MB/s. One machine, probably that one, had the longest delays of four
of the five slowest runs. A worker prices every candidate at its own link rate, so a slow worker kept getting a full share of each wide run.

## Decision

**A leader leaves a worker out of its samples while the worker's fetch rate is under a quarter of its group's median.**

- `Load.link_rate` is the 80th percentile of the worker's direct fetch samples of the last 30 s, or 0 with fewer than 4. No message is added.
- The leader computes the threshold each second. It is at most the rates' 10th percentile, so a group with fewer than 10 rates has no slow worker.
- A slow worker gets no fan-out or moved task through a sample, and does not become the collector of a wide join.
- It keeps its own tasks and their successors. It stays a candidate as a holder of inputs, for tasks with `cpus` or `memory`, and for retries, so no run stalls.
- Without tasks its samples expire, and it is tried again.

## Results in the model

`experiments/placement-under-overload/model.py` now feeds the production `LinkMeter`. The variants are `SLOW_WORKER_COUNT` and `SLOW_LINK_DIVISOR`, and
`sessions.SLOW_LINK_RATE_SHARE=0` disables the rule. Cells are p50 / p99 / mean. Slow workers are 2 of 128, or 12 of 1,000 in `whole-peak`.

| Case and seeds | Slow link | No rule | Threshold 1/3 | **Threshold 1/4** |
|---|---|---|---|---|
| `whole-peak`, 1 | None | 1.36 / 2.17 / 1.417 | 1.34 / 2.26 / 1.418 | 1.36 / 2.17 / 1.417 |
| | 1/6 | 1.41 / 2.99 / 1.526 | 1.36 / 2.75 / 1.468 | 1.38 / 2.46 / 1.443 |
| `peak`, 1 to 3 | None | | 1.32 / 2.41 / 1.414 | |
| | 1/6 | 1.35 / 3.13 / 1.491 | 1.34 / 2.50 / 1.437 | 1.34 / 2.50 / 1.437 |
| | 1/20 | 1.37 / 7.89 / 1.759 | 1.35 / 2.87 / 1.463 | 1.35 / 2.84 / 1.455 |
| `peak`, 4 and 5 | None | | 1.29 / 2.20 / 1.361 | |
| | 1/6 | 1.31 / 2.27 / 1.388 | 1.30 / 2.20 / 1.368 | 1.30 / 2.20 / 1.368 |
| | 1/20 | 1.33 / 6.30 / 1.644 | 1.33 / 6.79 / 1.525 | 1.33 / **7.57** / 1.552 |
| `long-peak` (80 s), 1 | None | | 1.30 / 2.23 / 1.371 | |
| | 1/6 | 1.32 / 2.84 / 1.423 | 1.33 / 2.36 / 1.404 | |
| | 1/20 | 1.33 / 8.45 / 1.672 | 1.32 / 4.12 / 1.468 | |
| | 1/20 for 15 s | | 1.30 / 2.69 / 1.420 | |

In the last two rows, the slow workers were excluded for 79% and 32% of the time, so a repaired link is used again.

**With equal links,** a threshold of 1/3 excluded no worker in `peak`, `long-peak`, `overload`, `exchange`, `hot-inputs`, or `peak` with every link at 15%.
In `whole-peak` it excluded 0.08% of the worker time. That decided for 1/4, which excluded none.

## Other options

Each changes the rule with a threshold of 1/3. Unless stated, the case is `peak` with links of 1/20.

| Option | p50 / p99 / mean | Verdict |
|---|---|---|
| Omit slow holders of inputs, too | Seeds 1 to 3: 1.35 / 2.92 / 1.465. Seeds 4 and 5: 1.32 / 11.23 / 1.687 | Worse, though it was expected to win |
| Let queued tasks move to slow workers | Seeds 1 to 3: 1.34 / 4.02 / 1.509 | Worse |
| Threshold 1/2 | Seeds 4 and 5: 1.34 / 5.95 / 1.534 | Same mean, less margin |
| 2 samples suffice | Seeds 4 and 5: 1.31 / 2.41 / 1.407 | The best here, but it excludes workers with equal links (0.02%) even in `peak` |
| 8 samples are needed | Seeds 4 and 5: 1.33 / 7.82 / 1.632. `whole-peak`, 1/6: 1.37 / 2.55 / 1.482 | Detects too late |

A link rate per candidate in the cost function was not built. It would let measurement noise change every decision among equal workers.

## Results on real processes

    benchmarks/isolated python -m benchmarks.mix --workers 32 --rate 400 --users 16 --link-mbit 500 --slow-link-mbit 83 25 \
        --scale 0.056 --max-run-size 600 --duration 40 --clients 2 --fault none

The machine was oversubscribed, so these figures are only a guide. The first two rows alternated. Each trial has 79 runs and no error.

| | p50 | p90 | Maximum | Fetches on the mean critical path, ms |
|---|---|---|---|---|
| No rule | 1.84, 1.74, 1.65 | 7.25, 6.34, 6.79 | 23.6, 12.5, 11.0 | 3,134, 2,653, 2,954 |
| Threshold 1/3 | 1.48, 1.41, **1.93** | 3.03, 2.41, 4.69 | 9.7, 8.9, 12.0 | 483, 581, 514 |
| Threshold 1/4 | 1.40 | 2.32 | **16.0** | 818 |

Three trials of 25 s had equal links and a threshold of 1/3. At 500 and at 100 Mbit/s, no worker was excluded. On 4 shared cores at 10,000 Mbit/s, the final rates
ranged from 84 to 488 MB/s around a median of 191. One worker was excluded in 1 of 37 comparisons, when only 5 had a rate. The minimum of 10 rates came from that.

## Results on separate machines

128 workers on 32 VMs with links of 74 to 381 MB/s, and 3 shards, with kills: `--rate 1920 --max-run-size 1000 --scale 0.056 --duration 40`.
The cap is 35 MB/s on one VM. Each row is one measurement, in this order.

| Seed (ideal) | Cap | Rule | p50 / p90 / p99 | Maximum | Fetches on the mean critical path, ms |
|---|---|---|---|---|---|
| 711 (1.01 / 1.45 / 2.92) | No | Yes | **1.48** / 2.23 / 3.28 | 3.9 | 182 |
| | No | No | 1.40 / 2.02 / 3.24 | 3.5 | 109 |
| | Yes | Yes | 1.53 / 2.25 / **3.50** | 3.8 | 216 |
| | Yes | No | 1.56 / 2.80 / **4.90** | 8.1 | 675 |
| 712 (1.01 / 1.48 / 2.15) | Yes | Yes | 1.57 / 2.24 / 3.04 | 3.5 | 207 |

The rule removes most of the tail that the cap adds. **Without the cap, its p50 was worse by 0.08.** That row was the first load on new VMs, which
was [as much slower before](whole-peak-0.4.md#256-workers), but a cost of the rule is not excluded. The machine time ended during seed 712 without the rule.

## Limits

- **Detection takes seconds, and repeats every 30 s.** Work placed meanwhile stays, so the slowest run is not reliably faster.
- **A reader of a slow holder can look slow.** That excluded up to 2% of the model's worker time, and two more of 32 workers for much of the trial with a p50 of 1.93.
- Only the inbound rate is measured. A link that is slow only outbound is missed, and so is a slow CPU that does not slow fetches.
- A slow worker's slots are unused even if tasks without data queue elsewhere.
- The rule has not run on more than 128 real workers.
