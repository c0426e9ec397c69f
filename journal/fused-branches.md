# Fused branches

## Problem

A rolling range over a 91 MiB cube took 2.7 to 3.3 times the CPU time of Dask's threads, against an aim of 3.
[Shared log rounds](store-group-commit.md#short-tasks-with-chunks-of-a-few-hundred-kb) had already been tried.

All figures are from three cores of a machine that other tests saturated, which raises the ratio: the same code had 3.6 to 5.8 there.
The cube has four chunks of 365 x 128 x 128 values, and xarray's `rolling(time=61).construct` divides it into 512. The result is `(max - min).mean("time")`.

## Where the time went

One run of 3,081 tasks under a `SIGPROF` sampler. Dask's threads took 2.3 s, which is the least cost.

| Process | CPU seconds | Largest parts |
|---|---|---|
| Executors | 6.5 | The functions 29%, serialization 16%, loading 15%, preparation 10%, cleanup 7% |
| Workers | 4.6 | No line had over 4% |
| Replicas | 4.0 | 1,560 log rounds. Applying entries had 25%. |
| Client | 1.3 | |

The profiles are flat, and a task costs about 4.5 ms beyond its function. So only the number of tasks could give a large gain.
Two thirds of them were in groups of four: a window, its maximum, its minimum, and their difference. Dask fuses no task that has two readers, and neither did the adapter.

## Design

`find_branches` starts at a chunk with two to four readers. It adds tasks that read only the chunk and each other, until one task's output is all that remains unread.
Those become steps of that task, which then continues the chunk's chain. The window is never serialized.

| Condition | Reason |
|---|---|
| Each function is a ufunc, or is listed: operators, slices, simple reductions | They change no argument, so they may share one. A user's function could write to a view that another branch reads. A median is worth its own slot. |
| The layer has 64 such chunks | Branches then run in sequence. With few chunks, the overhead is small and slots may be free. |
| Equal annotations, and no monitored read or checkpoint | As for chains |

An idempotency key's fingerprint hashes expressions, so it is unchanged. Tasks have other positions, and so other seeds for the global generators.
With more free slots than chunks, a fused stage can take up to four times as long. The limit of 64 is a guess, and that case was not timed.

## Result

Four alternating runs:

| | Tasks | Outputs | CPU seconds | Over Dask's threads | Seconds |
|---|---|---|---|---|---|
| Without fusion | 3,081 | 533 MiB | 15.7, 16.5, 17.1, 17.7 | 3.6, 4.0, 3.7, 3.8 | 7.1, 7.5, 7.8, 8.0 |
| With it | 1,545 | 229 MiB | 11.3, 10.8, 10.9, 10.4 | 2.6, 2.4, 2.5, 2.5 | 5.4, 5.4, 5.2, 5.1 |

An earlier single run had 2.1. Task counts of other operations on a cube of 64 chunks, each followed by a sum:

| Operation | Before | After |
|---|---|---|
| Of a window: range, `std / mean`, `argmax - argmin` | 3,029 | 1,493 |
| Of a window: `sum / count` | 3,541 | 1,493 |
| An anomaly; a z-score, `diff` or `ptp` | 213; 277 | 85 |
| `median - min` of a window; its weighted mean | 3,029; 3,541 | The same: a function is not listed |
| xarray's own `rolling().mean()`, and `max() - min()` | 3,861; 5,077 | The same: no closed group was found |

**Wrong guess:** the first list had only the functions of the branches, and fused none of these. Dask fuses the last task with what follows, and a sum that skips NaN calls `zeros_like`.

## Not built

- A longer interval between log rounds under a backlog. The replicas have a quarter of the time, and only a part of that is per round. It would also delay other runs of the shard.
- Computing a view again in each reader. It keeps the parallelism, but removes one task of four, and each reader would join the halos again.
