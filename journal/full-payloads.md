# Full payloads

The mix with 1 to 60 MB outputs on 32 workers x 8 slots did not finish. Seed 1 at `--rate 450` offers
570 tasks/s (95% of the slots), 208 GB of outputs and 847 GB of edges in 30 s.

All timings are rough. Other jobs kept up to 90 processes runnable on the 32-core VM, and most
variants ran once. The placement figures come from a simulated clock.

## Pages

| CPU seconds per GB | Base pages | Huge pages |
|---|---|---|
| First write to the heap | 0.87 | 0.23 |
| Freeing it | 0.18 | 0.02 |
| First write to the arena | 0.86 | 0.24 to 0.25 |
| Copy from a new mapping of the arena | 0.28 | 0.08 |

The kernel's default gives a memfd no huge pages, but `MADV_COLLAPSE` does, so the writer of a fresh
extent calls it. That also removed `pwrite` from the path. For the heap, a task with 2 MiB of values
or more advises a reserved address range. `glibc.malloc.hugetlb` was not used: it would also apply to
8,000 executors of small tasks.

| `single_runs.py`, 4 x 8, seconds | 30 MB chain (plain loop) | 2,000 x 1 MB join (first run) |
|---|---|---|
| Base pages | 4.04 (1.31) | 1.68 to 3.87 (4.17) |
| Huge arena | 2.41 (0.60) | 1.17 to 1.30 (3.27) |
| Huge arena and heap | 2.95 (0.71) | 1.26 to 1.43 (3.67) |

The chain shows no gain beyond the noise, since it reuses two extents. NumPy advises its own arrays,
so the heap change matters only for `bytes`, and its gain is measured only in the first table.

Wrong guess: that this made fresh memory cheap. A profile of the mix had 56% of its samples in page
zeroing and 19% in compaction. The VM reports free blocks of 2 MiB to its host after 2 s. Recently
used huge pages cost 0.07 s per GB, and the others up to 4.7 s. Base pages cost 0.6 s throughout a
24 GB test, probably because they come from fragments too small to report. So on such a VM, huge
pages may lose while the footprint grows. The mix was not compared with and without them.

## A congestion collapse

A fetching task kept its slot for 0.5 s. Once transfers took longer, every queued task began to
fetch, which slowed each transfer and filled memory with inputs. The reservation now grows with the
input size, up to 20 s. In the model, at 150 MB/s, mean slowdown over ideal fell from 4.4 to 2.9. The
cache is also limited to a quarter of the memory limit. The two together cut spilling in the real mix
from 35 to 1.9 GB and suspected workers from 22 to 2; the cache limit's own gain is unmeasured.

## Placement

`experiments/full-payloads/placement_model.py` runs the production scheduler with 1.5 GB/s links.
Means of 10 seeds on 32 x 8:

| `--variants` | Mean slowdown / ideal | Edge bytes on one worker | Transferred, GB |
|---|---|---|---|
| `steal-first scatter-siblings` (before) | 1.16 | 42% | 116 |
| `scatter-siblings`: a pull takes the cheapest of 16 tasks | 1.18 | 42% | 111 |
| `steal-first`: up to 16 siblings with large inputs stay together | 1.18 | 46% | 104 |
| None: both changes (chosen) | 1.19 | 47% | 98 |
| `no-join-move` | 1.17 | 44% | 109 |
| `breadth-first`, which doubles peak memory | 1.18 | 45% | 104 |
| `prefetch` | 1.18 | 47% | 99 |
| `no-reservation` | 1.19 | 47% | 104 |

The choice pays 2.5% of latency on fast links for 15% fewer bytes. At 0.4 GB/s it is ahead, 1.49
against 1.53, while `prefetch` gives 1.50 and `no-reservation` 1.74. Prefetch gained nothing on 8 x 32
or at a higher rate either, so it stays an experiment.

Half of the edge bytes (53% with seed 1) come from outputs with more than 16 readers, which cannot
share a worker without queueing. One copy serves all readers on a worker, so 77% of edge bytes are
never transferred although only 47% have both tasks on one worker. On 8 x 32 it is 92% and 61%.

## The wide join

Objects of 1 MB were too small to pay for a thread call each, so the event loop copied and hashed all
of them. A thread now reads up to 4 MiB of consecutive objects per call. 1,000 x 1 MB from 3 holders
takes 0.34 to 0.49 s against 0.66 to 1.35 s (`data_plane.py few-holders` and the variant `no-batches`,
three alternating runs). In whole runs the gain was lost in the noise: 1.62 and 1.72 s against 1.28
and 1.79 s.

## The 30 MB chain

`write_methods.py` times one hop without the commit, in ms:

| No write | Hash only | Copy only | Both, blocks of 64 / 256 / 1,024 KiB | 1 / 2 copy threads |
|---|---|---|---|---|
| 5.2 | 8.6 | 10.7 | 10.6 / 10.6 / 12.5 | 12.4 / 11.4 |

In blocks, the hash already hides behind the copy. Threads lost, though no core was idle. A NumPy
allocator in the arena would leave the hash, which was 1.8 to 3.5 ms in three runs, and the commit, so
it would at best touch the goal of 3 ms. It was not built: an array that user code keeps could modify
a committed output. The goal is missed.

## Result

The mix misses its goal of 1.25 times the ideal p99, which is 1.93 in each row. One run each:

| `mix.py --rate 450 --fault none` | Slowdown p50 / p99 | On one worker | Not transferred | Memory, GB |
|---|---|---|---|---|
| 32 x 8, scale 1, 30 s; other jobs took half the CPU | 8.6 / 3 of 14 unfinished | | | 91 |
| 32 x 8, scale 0.2, 30 s | 1.11 / 3.05 | 29% | 66% | 39 |
| 8 x 32, scale 1, 26 s (without the last three runs) | 3.72 / 6.14 | 54% | 86% | 80 |

Memory is the growth of the whole machine's use: the arenas, limited to 62 GB, the executors' heaps
and other jobs. While it grows, 50 to 70% of CPU time is in the kernel. Untried: base pages for this
mix, a smaller cache, and keeping free arena pages for longer than 10 s.

[fresh-pages.md](fresh-pages.md), [early-commit.md](early-commit.md) and
[placement-by-bytes.md](placement-by-bytes.md) continue from here.

## The rate sweep

A fixed limit such as p99 ≤ 3 does not compare engines on 256 slots, where the ideal scheduler alone
gives 1.4 to 4.3. A rate therefore passes if p99 is at most 1.25 times the ideal's. The seeds are the
first four from 101 whose runs have 9,000 tasks, within 10%: 112, 117, 118 and 125. Every rate submits
the same runs. The table is in [figures-0.2.1.md](figures-0.2.1.md#full-payloads).

Seed 118 first gave 2.26. Two runs of about 85 tasks waited 7 and 12 s for their first task, because
their user had just submitted 4,827 tasks, and a user's backlog delays that user's new runs. Each
earlier run now counts for at most four times the new run's tasks, which leaves a flood of runs
counted. The seed then gave 1.12, so it is no longer unseen. Before that change and the aligned
fan-out ranges, the other three gave 1.18, 1.19 and 1.20 at 600 tasks/s, and afterwards 1.18, 1.28
and 1.15.

Ray needs about 20 s to start, so memory is now touched after the start. I expected that to help Ray.
It gave 1.89 against 1.82.
