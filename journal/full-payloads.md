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

## Release 0.4: passes over each byte

0.3.0 took more CPU and memory than 0.2.1 at full payloads, and two Dask workloads were slower. I expected needless copies. There were none:
**the regressions came from placement,** and the memory is free arena pages.

| Pass | Needed for | CPU s per GB | Share of a cold profile |
|---|---|---|---|
| Zero the heap page of a function's result | The kernel, after a release | 0.03 to 0.17, cold 3 to 7 | 32% |
| Zero an arena page | Once per page of the worker's peak | The same | 18% |
| The function's own read and write | | | 6% |
| Copy the output to the arena, and hash it in the cache | A committed output that user code cannot modify | 0.12 | 6% |
| Read a local input | No copy: it is mapped | 0 | |
| Send with `sendfile`, receive into the arena, hash | A remote input | 0.37 and 0.04 | 3% |
| Encrypt and decrypt, once each | Only between machines; it replaces `sendfile` by a copy | | |

The profile is of 12 workers on a loaded machine. With seed 702, a task writes 14.5 MB and fetches 4.7 MB. On warm pages, Caravel's passes then need about 6 ms,
and the function's 3.5. The measured 29 ms is three times that roofline; no warm profile of the rest was taken. A cold VM supplies about 3 GB/s, so a peak
of 40 GB costs 13 s of its host's time, whatever the engine does. Only NumPy arrays allocated in the arena would remove a pass, with the heap's pages. That is still not
built: a forked child, or an array that user code keeps, would write to shared memory.

`benchmarks.mix --workers 32 --slots 8 --scale 1 --fault none --rate 450 --duration 20 --max-run-size 1500 --seed 702` on an idle 32-core VM that keeps its pages,
so the first run (*) is cold and the second partly so. 0.2.1 ran the current harness, without its per-task reports. The ideal is 1.09 / 1.91, of 23 runs.

| Three alternating runs | p50 | p99 | CPU ms per task | Peak GB | Fetches on the critical path, ms |
|---|---|---|---|---|---|
| 0.2.1 | 3.02*, 1.73, 1.71 | 6.16*, 2.53, 2.78 | 44.7*, 26.3, 26.4 | 31 to 33 | |
| `4e10ef3`: free pages stay for 30 s (kept) | 1.92, 1.68, 1.64 | 2.74, 2.35, 2.17 | 35.2, 28.8, 28.5 | 43 to 46 | 340, 209, 84 |
| The same with 2 s | 1.89, 1.70, 1.71 | 2.44, 2.30, 2.23 | 30.5, 29.1, 30.7 | 35 to 38 | 409, 286, 290 |

Releasing pages sooner saves 8 GB and costs fetch time. The pages are within the workers' memory limits, so they stay. On warm pages p99 is 1.13 and 1.23 times the
ideal, and on partly cold ones 1.43. Seed 706 at `06cfab2` (ideal 1.09 / 5.74) gave 2.68 / 6.35 at 42 ms per task, then 2.12 / 5.20 and 2.09 / 5.22 at 30 ms, in 56 to 58 GB.

### Dask's QR and SVD

Counting the bytes of edges between workers found two causes.

1. The worker of a join's last input prefetched the others, and so drew the join. A `getitem` of 32 kB and 30 µs thus fetched 2 MB. It now prefetches only
   if the further link time, with the run's link weight, is below the task's duration, which is all that a prefetch can save.
2. A successor with 2 MB of local input moved to shorten a queue whose roots had no input at all. The queued task with the fewest local bytes now moves instead.

| 4 workers x 2 slots | QR; SVD, MB | QR, s | SVD, s | Model at scale 0.056: mean slowdown; kB per task | At scale 1 |
|---|---|---|---|---|---|
| 0.2.1 | 190; 38 | 0.80, 0.76, 0.81 | 0.54, 0.49, 0.54 | | |
| Before | 690; 190 | 1.09, 1.05, 1.14 | 0.67, 0.72, 0.68 | 1.359; 377 | 1.324; 6,519 |
| Only 1 | 380; 72 | 1.03, 0.91, 1.00 | 0.69, 0.58, 0.67 | 1.366; 355 | 1.331; 6,172 |
| Only 2 | 366; 92 | | | 1.365; 376 | 1.325; 6,576 |
| Both (chosen) | 79; 30 | 0.90, 0.90, 0.97 | 0.45, 0.66, 0.71 | 1.365; 354 | 1.330; 6,292 |

Times are alternating medians of five on an 8-core VM. The model is `experiments/placement-under-overload/model.py` with eight seeds, and at scale 1 with 32 workers and 12 Gbit/s.
The model and the single changes' bytes are of a first version, with a fixed link weight of 15. The mix pays 0.5% of latency for 3 to 6% fewer bytes.

On 4 x 8 slots and 32 cores, a comparison with 0.2.1 exceeded its timeout on a contended host. Its one complete session, of `ab4252a`, took 0.43 s for the tree reduction,
0.94 for the matrix product, 0.52 for QR, 0.32 for SVD and 0.87 for the composite. So parity with 0.2.1 is not shown.

### 5,000 short readers of 60 MB

`benchmarks.payloads --scenarios broadcast` took 0.8 to 1.1 s in 0.2.1. At `06cfab2` a cluster's first run took 1.7 to 1.8 s, and later ones 6 to 10 s.

1. Once the function was known to take 20 µs, all readers seemed to fit on two workers. But a task that reads from the arena joins no batch, and holds its slot for
   0.5 to 1 ms. Placement now counts at least 1 ms for it.
2. At each sample of loads, those workers placed their whole queue again and moved nothing, which was 80% of their CPU samples. They now try one task first.

| 64 workers on an 8-core VM, three alternating clusters, s | First run | Two later runs |
|---|---|---|
| 0.2.1 | 1.6 to 5.0 | 1.8 to 2.5 |
| Before | 2.8 to 3.8 | 5.5 to 7.7 |
| Only 2 | 3.0 to 3.2 | 2.0 to 2.8 |
| Both (chosen) | 3.2 to 3.4 | 1.5 to 2.7 |

The holder sends two copies at most. The first change's own gain is small: later runs still often use few workers. The result on 200 workers is not measured.

### The 30 MB chain

A hop costs 6.6 to 7.4 ms over the plain loop, and 5.8 to 6.4 in 0.2.1 (three alternating runs on 4 x 8 slots). Both miss the goal of 5. The copy and hash are 3.5 ms, at one core's memory
bandwidth, and most of the rest is the commit. Two trials gained nothing (`experiments/early-commit/compare_checkouts.py`, medians of 15 in two sessions, ms per hop):

| 0.2.1 | Now | The output's extent allocated before the task | Chunks of 128 KiB | Plain loop |
|---|---|---|---|---|
| 13.2, 13.2 | 13.2, 14.6 | 13.3, 14.5 | 13.2, 15.1 | 5.8, 6.3 |
