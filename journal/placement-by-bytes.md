# Placement by bytes

Two symptoms had one cause. Dask's compressed SVD moved 700 of its 800 MB, and the full-payload mix kept
a third of its edge bytes on one worker. When a commit made many tasks ready, they left as tickets,
which do not say where their inputs are. The exception needed a *large* last input and at most 16
tasks. In the SVD a 160 kB factor is the last input of tasks that each read 8 MB.

The store now describes all such tasks if the first reads 512 KiB or more, counting each input's size
divided by its readers. The committer sends each holder its tasks in one message, when that saves
1 MiB (it was 8). The SVD moves 17 MB. In a trace it took 0.22 to 0.26 s against 0.36 to 0.38 s.
The benchmark gives 0.15 s (0.14-0.17) against Dask distributed's 0.41 and 0.36 s, in two alternations
of seven runs. One earlier cluster, whose first run took 1.1 s, gave 0.29 s (0.28-0.30).

## The mix

`experiments/full-payloads/placement_model.py`: the production scheduler on a simulated clock, 32 x 8,
1.5 GB/s links, means of 16 seeds. Rows after the third each add to row 2 (†) or row 3.

| Policy | Mean / slowest run, over ideal | Edge bytes on one worker | Moved, GB | Sum of peaks, GB |
|---|---|---|---|---|
| Before | 1.16 / 1.28 | 45% | 125 | 32 |
| Describe up to 64 tasks, after any commit | 1.17 / 1.25 | 51% | 100 | 30 |
| Also move for 1 MiB | 1.16 / 1.22 | 52% | 99 | 30 |
| **Chosen**: any number of tasks | 1.16 / 1.25 | 53% | 97 | 30 |
| Pull from the end of the queue † | 1.16 / 1.22 | 51% | 100 | 30 |
| Pull tasks whose inputs the puller holds † | 1.16 / 1.24 | 51% | 100 | 30 |
| Pull a third of the queue, not an eighth | 1.16 / 1.25 | 52% | 96 | 30 |
| That, and cut ranges at gaps in the task indices | 1.17 / 1.26 | 53% | 93 | 30 |
| Both, and price transfers ten times higher | 1.19 / 1.30 | 55% | 83 | 28 |
| Prefetch large inputs of 1 queued task † | 1.16 / 1.24 | 51% | 101 | 33 |
| Prefetch those of 3 † | 1.16 / 1.26 | 51% | 103 | 36 |

Of all edge bytes, 21% are chains, which stay local. Joins are 18%, and three fifths of those stay.
Outputs with 2 to 16 readers are 14%, and those with more are 47%. If readers of the last kind spread
over the cluster, perfect placement of all the others gives 58%. Every point beyond that queues the
readers of one output on one worker. So 60% is missed on average, and depends on the seed: real runs
gave 43%, 54% and 77%. Because readers on a worker share a copy, 65 to 90% of edge bytes never moved.

## Prefetch

Queued tasks prefetch inputs below 512 KiB. For larger ones it lost again. Depth-first order puts each
new successor ahead of the prefetched task, whose inputs then wait in memory. At 0.4 GB/s the mean
over ideal was 1.37 without, 1.39 with, and 1.42 when two fetching tasks gave up their slots. The
matrix product took 0.80, 0.77 and 0.78 s (means of 12, range 0.70 to 0.92).

## The matrix product

It takes 0.74 s against Dask distributed's 0.96 s, so twice Dask's speed means 0.48 s. `dgemm` alone
uses 13.3 CPU seconds, or 0.42 s on each of 32 cores, and the client needs 0.04 to 0.06 s to build and
submit the graph. That leaves nothing for generating the input, the sums and 1.3 GB of transfers.
Breadth-first order changed nothing (0.79 to 0.90 s against 0.78 to 0.91 s).

## Whole subgraphs

Large inputs are now [prefetched](prefetch.md). The other loss came from pulls. A pull took the head of
a queue, and those tasks are siblings of running ones, so it split the inputs of a join. Four rules now
apply to runs with large data:

1. From 8 or more queued tasks of a run, a pull takes the last third, cut at a gap in the postorder
   indices. Earlier attempts gained nothing, probably because they left out the pulls of full workers.
2. A fan-out's ranges are cut at those gaps too.
3. Queued readers of one large remote input run consecutively.
4. A pull prices a transfer at 0.3 GB/s instead of 1.

They were chosen on seeds 1 to 16, and rule 2 on seeds 201 to 216. Model figures:

| Seeds | Policy | Mean / slowest run, over ideal | On one worker | Moved, GB |
|---|---|---|---|---|
| 201-216 | Before, no prefetch | 1.21 / 1.20 | 56.2% | 70 |
| | Prefetch and rules 1, 3, 4 | 1.19 / 1.22 | 58.4% | 58 |
| | Without rule 1 | 1.20 / 1.20 | 56.8% | 67 |
| | Without rule 3 | 1.20 / 1.23 | 58.5% | 62 |
| | Without rule 4 | 1.19 / 1.25 | 57.3% | 60 |
| | With rule 2 | 1.18 / 1.14 | 59.6% | 57 |
| | With `spread-sources`, which needs reader counts in tickets | 1.19 / 1.17 | 58.8% | 56 |
| 301-332 | Before, no prefetch | 1.23 / 1.31 | 55.5% | 89 |
| | Prefetch and rules 1 to 4 | 1.21 / 1.28 | 58.7% | 71 |
| | **Chosen**: also the [backlog cap](full-payloads.md#the-rate-sweep) | 1.16 / 1.12 | 58.5% | 71 |
| | Also `costly-transfers no-surplus-pulls` | 1.28 / 1.30 | 61.6% | 63 |
| | `no-pulls` | 1.90 / 2.44 | 69.8% | 34 |

So 60% on average is available, but only by missing the slowdown target. Preferring tasks whose inputs
the puller holds added 0.4 points in a prototype.

| `--by-shape`, seeds 301-332 | Share of edge bytes | Before | Now | Bound without extra queueing | `no-pulls` |
|---|---|---|---|---|---|
| Montage | 27% | 37% | 36% | | 57% |
| Shuffle in groups of 8 | 20% | 64% | 75% | 93% | 89% |
| Tile chains | 18% | 74% | 76% | 82% | 80% |
| Flat fan-out | 12% | 32% | 37% | 46% | 46% |
| Hot input | 11% | 45% | 48% | 52% | 53% |
| Neighbor exchange | 10% | 73% | 75% | 85% | 82% |
| Wide joins | 1% | 67% | 67% | 69% | 69% |
| Seismology | under 1% | 4% | 4% | 12% | 5% |

The mix's shuffle can be local, because its groups fit on a worker. Broadcasts cannot, nor can Montage,
which compares all pairs of 36 images.
