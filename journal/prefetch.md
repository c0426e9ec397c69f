# Prefetch of large inputs

The slowest run of seed 61 in the full-payload mix spent 973 ms fetching the 1 GB that its join reads,
all of it after the last input had committed. In `experiments/full-payloads/placement_model.py`
(seeds 1 to 16), infinitely fast links lowered the slowest run from 1.30 to 1.14 times the ideal's.
Earlier attempts prefetched only for *queued* tasks and gained nothing. A wide join is not queued: it
waits for inputs.

## Design

- **Waiting joins.** Once a task's committed inputs reach 128 MiB, the shard leader sends their
  references, and each later one, to the holder of most of those bytes. The task's spec names that
  worker, and the last committer delegates the task there. This state is not replicated: after a
  leader change the join fetches at its start, as before.
- **Queued tasks.** The first few in the queue prefetch. A pull cancels their prefetches.
- **Memory.** Prefetched copies form a second evictable queue. They stop at 75% of the limit, never
  get a spill file and never cause a spill. A failed prefetch reports nothing.

## Figures

| Model, seeds 1 to 16, 1.5 GB/s | Mean / slowest run, over ideal | Moved, GB | Sum of peaks, GB |
|---|---|---|---|
| No prefetch | 1.18 / 1.30 | 93 | 30 |
| Joins from 128 MiB | 1.15 / 1.23 | 94 | 30 |
| Also queued tasks, never cancelled | 1.15 / 1.22 | 96 | 35 |
| That, with joins from 32 MiB | 1.14 / 1.23 | 99 | 36 |
| That, with joins from 256 MiB | 1.15 / 1.25 | 95 | 34 |

With cancellation and [subgraph pulls](placement-by-bytes.md), the prefetch for queued tasks costs
1 GB, and gives 1.125 / 1.19 against 1.133 / 1.20. On seeds 201 to 216 it gave 1.19 / 1.22 against
1.19 / 1.18, and at 0.4 GB/s 1.27 / 1.44 against 1.27 / 1.46. So it does nothing for the mix, whose
queued tasks probably read mostly a cached root. It pays where a queue has remote inputs:

| `experiments/prefetch/compare_prefetch.py`, 4 x 1 slots, TLS, alternating, s | Without | With |
|---|---|---|
| 48 queued tasks that each read two 20 MB outputs | 2.03, 1.47, 1.63 | 1.73, 1.24, 1.11 |
| A join of 120 x 5 MB | 1.40, 1.43, 1.72 | 1.09, 1.07, 1.09 |

On a real cluster with cold memory, prefetch alone cut that fetch of seed 61 from 973 to 7 ms, and the
run's slowdown from 2.85 to 2.31 (one run each).

## The join of 2,000 x 1 MB

I expected its transfer to hide behind its sources. They end after 0.35 s, while three streams need
about 0.7 s, so 0.3 to 0.45 s remain. The fastest runs went from 0.83 to 0.73 s. A join on a worker
whose arena must first grow by 2 GB takes 1.6 to 2.6 s with or without prefetch.

With TLS, one worker receives 0.65 to 0.9 GB/s, because its event loop decrypts; the loop's worst
delay meanwhile was 9 ms. Not built: AES-GCM records outside TLS, which `cryptography` encrypts at
11 GB/s here and threads could read. That would be a second encrypted stream protocol of our own.
