# Immediate restores, or a second copy

## Problem

At the peak, 0.3.0 restarted a killed worker's tasks 0.55 to 1.8 s late, beyond recomputation, and delayed the runs that lost work by 18
to 61 s at p99. The goals are 0.2 s and 5 s. [Stalls](stalls-after-faults.md) may explain the worst cases. This entry is about the rest.

A chain stays on one worker, so a kill loses all of it. Each lost step was found only when its reader's fetch failed: one report, one
offer and one wait for a slot per level. [Restores at the loss](recovery-delay.md) had been rejected because a connection reset made the
run recompute a whole lineage. Restores can now be cancelled, which bounds that cost by the steps that have started.

**Kept:** immediate restores, which go before other work. **Rejected:** a second copy. **The goal for a kill is still missed.**

## Design

- The log entry that releases a worker walks the lost ancestors of every unowned task. It redirects each to a reader's copy, or restores it.
- A restore with lost inputs is blocked in the store. It goes to the worker that restores its last input, as any successor does, so a
  chain moves no bytes, and independent chains spread.
- A task that has never committed is not blocked. Its new owner tries the holder meanwhile. That costs one transfer, but a holder that is
  only cut off from the store is used at once, and a failed restore fails no run until a reader has tried that holder.
- A task of over 2 s is repeated only after a failed fetch, which then starts the same walk. A needless restore would delay its run by
  its whole duration, to save about two log rounds. That threshold was not tuned.

## Method

The files are in `experiments/immediate-restores/`. "Beyond" is the time from a fault to the end of a run's last repeated execution, less
the functions on that path. "Delay" is that of the runs that lost work, against the ideal scheduler, so it includes ordinary queueing.

- **Simulated:** `simulate.py --seed-count 40 --fault-interval 5`: the production code on a fake clock, with the Caldera mix at 70% load on
  24 workers x 8 slots. About 720 of its 3,266 runs lose work. Links are never the limit.
- **Real:** an 8-core VM, with `trace-points.patch` and `analyze.py`. Seeds 4, 5 and 6, designs in turn. Every result was checked.

      benchmarks/isolated python -m benchmarks.mix --workers 24 --rate 320 --max-run-size 300 --link-mbit 200 \
          --scale 0.02 --duration 30 --clients 2 --seed 4 --fault kill-worker --fault-interval 3

  Several trials were repeated because their cluster took over 10 s to start. So the first design's seed 4 ran last, when the VM was
  faster: 19.6 ms of CPU per task against 22 to 24.

## Each change by itself

Simulated. Each indented row adds one change to the row above the group. "Slowdown" is the mean of all runs; without faults it is 1.320.

| On 5935777 (`variants.patch`) | Beyond: mean / p99, s | Slowdown | Restores | kB per task |
|---|---|---|---|---|
| One report per level, as before | 0.299 / 1.50 | 1.385 | 3,458 | 403 |
| The whole lineage at the first report | 0.279 / 1.42 | 1.380 | 3,448 | 405 |
| **The whole lineage at the release** | 0.250 / 1.34 | 1.378 | 3,490 | 406 |
| &emsp;**A join's prefetched copies are adopted** | 0.257 / 1.45 | 1.373 | 2,960 | 405 |
| &emsp;**A chained restore claims no start** | 0.234 / 1.25 | 1.375 | 3,449 | 405 |
| &emsp;A reader's copy also for a waiting join | 0.259 / 1.38 | 1.379 | 3,450 | 405 |
| &emsp;The slot is reserved for the next restore | 0.255 / 1.35 | 1.377 | 3,610 | 406 |
| &emsp;A second copy after 1 s of lineage | 0.221 / 1.38 | 1.355 | 2,125 | 638 |
| &emsp;One after 0.5 s, up to 300 kB per second of lineage | 0.228 / 1.34 | 1.360 | 2,052 | 431 |

Tracing then showed that 0.15 s of the 0.25 s was the wait for a slot. These changes followed, each added to the last:

| On 182238b, with its newer placement | Beyond: mean / p99, s | Slowdown |
|---|---|---|
| The three changes in bold | 0.203 / 1.16 | 1.317 |
| **A lost task goes first in its run** | 0.195 / 0.92 | 1.316 |
| **Up to eight per worker precede other runs** | 0.152 / 0.58 | 1.315 |
| **A queued task tries a lost input at the release** | 0.148 / 0.52 | 1.314 |

With [claims](claims-inside-commits.md) instead of placement, preceding other runs gave 0.185 / 1.37 to 0.110 / 0.35
(`claims-recovery-lead.patch`), since the leader hands lost work to the next free slot anywhere. An unbounded lead gained no more.

## Real kills

Seconds. "Beyond" and "Functions" pool the three seeds.

| Design | Beyond: p50 / p90 | Functions, mean | Delay by seed: p50 | Maximum | kB per task |
|---|---|---|---|---|---|
| Before | 0.52 / 1.18 | 1.14 | 1.8, 3.7, 2.7 | 3.3, 8.8, 5.8 | 114, 160, 152 |
| Lineage at the release | 0.41 / 0.98 | 1.11 | 2.0, 2.5, 2.6 | 5.1, 7.3, 9.5 | 124, 158, 150 |
| And all bold changes but the lead over other runs | 0.41 / 0.84 | 1.07 | 2.2, 2.3, 2.1 | 3.5, 5.3, 6.8 | 125, 158, 151 |
| And a copy of small outputs (100 kB per second) | 0.32 / 0.96 | 0.90 | 2.1, 2.3, 2.2 | 4.3, 5.7, 4.8 | 124, 169, 161 |
| Or a copy after 1 s | 0.35 / 0.87 | 0.81 | 1.7, 2.2, 2.5 | 4.6, 4.6, 5.5 | 205, 228, 234 |
| On 182238b: the first three changes | 0.44 / 0.77 | 1.09 | 1.8, 2.1, 2.7 | 3.9, 5.5, 5.7 | 118, 161, 156 |
| **All six** | 0.30 / 0.76 | 1.04 | 1.4, 2.2, 2.8 | 3.3, 4.4, 6.5 | 123, 166, 155 |

The gain in "beyond" is clear. That in the total delay is within the noise of three seeds.

## The second copy

The leader asks one fixed peer of each worker to prefetch an output, and to adopt it at a release (`second-copy.patch`). The holder does
not change, so placement is unaffected. On 256 workers on 64 VMs at 80% load, with a kill every 2 s, one run each:

| | Delay: p50 / p90 / maximum, s | Slowdown: p50 / p99 | kB per task | Worker CPU per task | Leader's messages sent per task |
|---|---|---|---|---|---|
| Immediate restores, without the lead over other runs | 1.81 / 3.57 / 5.83 | 1.41 / 2.82 | 361 | 4.38 ms | 2.90 |
| And a copy of small outputs | 1.61 / 2.73 / 4.06 | 1.40 / 2.68 | 401 | 4.78 ms | 3.18 |

The copy is the only design that shortens the recomputation itself, and it won this comparison. It was rejected because it charges every
task 11% more bytes, 9% more worker CPU and 10% more messages, while the gain came at 20 times the peak's kills per worker: 17% of the
runs lost work, against 5% at the peak. Without faults, on the one VM and with claims, it moved 21 and 22% more bytes. Copying whatever has
1 s of lineage costs 45 to 65% more. A threshold of several seconds would cost this mix nothing and help long tasks. That is untried;
`checkpoint=True` does it by hand.

## Against the goals

All six changes, on the one VM. Seconds, as p50 / maximum. No network cut was timed.

| Fault | Goal | Measured | Delay |
|---|---|---|---|
| A worker is killed (30 kills) | 0.2 beyond | **Missed:** 0.30 / 1.09. A run's first restart: p50 0.14 to 0.26 by seed | 1.4 to 2.8 / 6.5 |
| A worker pauses for 5 s (seeds 5 and 6, every 12 s) | 3 beyond | 2.29 / 2.72. Before, on seeds 4 and 5: 2.34 / 2.91 | 3.5 to 4.1 / 7.2 |
| Four workers are lost in silence (seed 4, twice) | 3 beyond | 2.51 / **3.83** | 3.3 / 5.7 |
| The leader is killed (seeds 4 and 6, every 8 s) | 2 | No task repeats. The active runs' median delay exceeds the others' by 0.0 and 0.6 | 0.8 to 1.6 / 3.8 |
| The leader pauses for 5 s (seed 4, every 12 s) | 2 | No task repeats; 0.4 | 1.2 / 2.3 |

The total delay misses its goal of 5 s in the worst runs. On separate machines, with a kill every 10 s and only the first three changes (06cfab2):

| | First restart beyond recomputation: p50 / maximum | Delay: p50 / maximum |
|---|---|---|
| 256 workers, seed 603, 0.3.0 | 0.24 / 0.95 | 2.0 / 4.2 |
| The same, 06cfab2 | 0.22 / 0.57 | 2.0 / 4.0 |
| 1,000 workers, seed 403, 40 s, 06cfab2 | 0.31 / 0.84 | 2.6 / 7.4 |

0.3.0 had 1.84 and 61 s on that seed at 1,000 workers, but over 150 s, on other VMs and with its own scheduler, so that gain is not these changes'
alone.

## Roofline

A kill needs three log rounds before the first function starts (release, claim, start), one per level, and a fetch for the lost task.
With a mean of 2.3 levels and rounds of 10 to 20 ms, that is 0.06 to 0.12 s. No task is preempted, so a full worker adds about 0.05 s per
level. The real mean of 0.37 s consists of:

| Slot | Detection, release, offer and claim | Executor | Fetch | Start claims and commits | Other |
|---|---|---|---|---|---|
| 0.14 | 0.10 | 0.05 | 0.04 | 0.03 | 0.02 |

Recomputation takes 1.04 s, three quarters of the whole, so even no overhead at all would shorten a recovery by only a quarter. A pause
is bound by the silence timeout of 2 s.

## Wrong guesses and faults

- **That discovery, level by level, was the main cost.** It was a sixth of the overhead in the simulator. Waiting for slots was more than half.
- **That going first in its own run is enough,** because a run with little work left is urgent anyway. The tail was lost work of large runs.
- **Replicas diverged** in one simulated seed. A redirect made a reader the holder, and a replica that had loaded a snapshot did not know
  that worker, so it skipped the run at its release. 0.3.0's code has the same fault.
- **A started restore became cancellable** once its worker was lost, which could leave a file half written. An independent check found it.
