# Homes, costly moves and collectors

## The problem

With real payloads on 250 machines, slowdown was 2.43 at p50 and 7.12 at p99. Fetches took as long as the functions while links were a
quarter used: a task's worker was chosen when the task was ready, and its inputs moved only then. The [partition](graph-partition.md) gives
groups of one worker's width. This entry is about placing them. docs/architecture.md has the resulting rules.

Cells are slowdown p50 / p99 and MB fetched per task, unless they say otherwise.

## What the model's design needed

A discrete-event model had about twenty rules. Before building, each was removed from it in turn (250 workers, commits of 35 ms, three seeds).

| Removed | Result | Built? |
|---|---|---|
| Nothing | 1.53 / 2.97; 3.1 | |
| The last commit gives a join directly to its collector | 1.55 / 2.95; 3.1 | No. It would change the log. |
| Inputs travel before their commit | 1.55 / 2.95; 3.1 | No, so a collector only ever fetches committed digests. |
| Both | 1.56 / 3.04; 3.1 | |
| Each of: the cost of displacing tasks, of exporting the output, of a group's last wait; reserving unready tasks in loads | 1.53-1.54 / 2.94-2.99; 3.1-3.2 | No |
| The fixed minimum gain of 120 MB | 1.54 / 3.03; 3.9 | As a weight on the group's own sizes |
| Moves of whole groups; of tasks with fetched inputs | 1.57 / 3.05; 3.7, and 1.59 / 3.05; 3.1 | Yes |
| Later tasks of groups in loads | 1.66 / 2.92; 2.8 | Yes |
| A sample for the collector | 1.56 / 3.63; 3.2 | Yes |

At scale 0.056, the fixed minimum gain cost 0.04 at p50. A weight on bytes needs no second policy for small outputs: their groups simply split.

## The tool

`python -m tests.simulation.mix` runs the production schedulers and leaders on a fake clock, with a log of 26 ms and fluid links. It has no faults,
slow machines, CPU costs or memory limits, and its store is unlimited. It includes second sources for every version, 0.5.0 too.
For the first version, with a return weight of 5, it gave 2.55 MB per task for merges inside groups. 80 separate machines then measured 2.56.
Differences under 0.02 at p50 or 0.15 at p99 mean little.

## Result, and each part's gain

Simulated: 250 workers, 24 shards, links of 300 MB/s, 30 s, seeds 11 to 16, which were not tuned on; 1,766 runs.
Measured: 20 workers on one 32-core VM with links of 2,400 Mbit/s, seed 8101, three alternating runs. The host withheld much CPU time in some, and
saving results to three store hosts sets their p99, so the table has p50 and the parts of the mean critical path.

| | Simulated | Wait; fetch, s | Measured p50 | Wait; fetch, s | MB per task |
|---|---|---|---|---|---|
| The policy of 0.5.0 | 1.79 / 4.38; 5.4 | 1.17; 1.79 | 1.91-2.28, on a quieter host | 1.26-1.37; 0.86-0.93 | |
| **All parts** | **1.58 / 3.25; 3.3** | 1.40; 0.74 | 1.96-2.09 | 1.43-1.94; 0.45-0.53 | 3.5 |
| Without groups: only chains are units | 1.75 / 3.73; 7.6 | 1.43; 1.22 | 2.19-4.76 | 1.64-5.42; 0.88-2.96 | 6.2-6.8 |
| Without collectors | 1.65 / 4.47; 3.0 | 1.38; 1.25 | 2.07-2.54 | 1.52-1.82; 0.78-1.10 | 3.2-3.3 |
| Without the return weight | 1.62 / 3.41; 5.4 | 1.23; 1.07 | 2.03-2.34 | 1.34-1.36; 0.84-1.02 | 5.3-5.6 |

`experiments/planned-placement/remove-each-part.patch` has the switches. **On 20 workers the policy saves bytes and fetch time, and gives that time back
as waiting,** so no gain in latency is shown there. The first version, on the quieter host, had 1.81-1.91, with 1.21-1.28 s and 0.60-0.65 s.

Small payloads did not change. Simulated on 100 workers, scale 0.056 has 1.24 / 1.87 against 1.23 / 1.87, and scale 0.01 has 1.22 / 1.89 against 1.22 / 1.85, both with a
return weight of 16 and 6% more messages. The first version, measured on 100 workers at scale 0.01, had 1.17-1.21 / 1.65-1.79 against 1.15-1.94 / 1.67-3.56.
Its no-op tasks cost workers 82-85 µs against 72-75, and leaders 96-106 against 92-95. Loads now omit later tasks of under 10 ms; that was not timed.

## The return weight

A task that leaves its home pays this multiple of the transfer of its chain's last output. The model's value, 5, failed without its fixed minimum gain.

| Weight, on 100 workers | Result | Merges in groups, MB per task |
|---|---|---|
| 0.5.0 | 1.68 / 3.39; 5.7 | |
| 5 | 1.57 / 2.97; 5.6 | 2.57 |
| 16 | 1.53 / 2.71; 4.6 | 1.76 |
| 32 | 1.53 / 2.60; 4.0 | 1.31 |
| No moves of waiting tasks, with 5 | 1.76 / 3.35; 3.2 | 1.07 |

With slower links and starts (80 workers, 195 MB/s, forks of 60 ms), 0.5.0 has 2.12 / 4.73; 5.1, a weight of 32 has 1.79 / 3.59; 3.6, and 100 has 1.80 / 3.81; 3.4.

- At a fan-out, the function that ends a chain has not run. Without an earlier run on the shard its size counted as 0, so leaving was free. It now counts as at least the shard's mean.
- With 32, eight chains of 30 MB stayed on two slots beside idle workers. So the weight is 4 per slot, and 4 on an idle pool.

## Wide joins are the tail

Seismology joins 1 GB, and has 6% of the runs. The first collectors gave 3.67 at p99 on 250 workers, with joins that fetched for 4.5 s.
Three changes together gave 3.22: a collector reports its backlog to all shards at once, the choice assumes 1 MiB per input, and its sample is 32 random workers instead of all holders.
The suspected cause, that shards chose the same fast link, was not traced. In a trace afterwards, most joins started within 0.5 s of the time that their link needs.

## What did not help

`rejected-rules.patch` has most of these. Each is against its own baseline, on 80 or 100 workers unless it says otherwise.

| Change | Mean slowdown |
|---|---|
| A run's urgency counts its wide join's missing bytes, on 250 workers | 1.745 against 1.713, with an equal tail |
| Weights that grow with the run's size | 1.658 against 1.671, and a plain higher weight has 1.625 |
| Loads count half of the later tasks | 1.607 against 1.622 on fast links, and 1.940 against 1.924 on slow ones |
| A cost for displacing less urgent work; for a link's backlog without missing bytes | 1.930; 1.934, against 1.924 |
| Prefetching for eight queued tasks instead of two | 1.929 against 1.924 |
| Keeping a slot between the stages of any more urgent run | 1.955 against 1.924 |
| The shard's mean as a minimum for known sizes too | 1.928 against 1.924 |
| Exact loads in every sample, as a bound | 1.884 against 1.924 |

## Wrong guesses

- **Groups make the defragmentation of moved tasks needless.** They cover one level of a reduction. Without it, a reduction of 2,000 arrays held up to three times as many outputs.
- **Announcing a join is cheap.** For 150,000 inputs it took longer than the interval of its repeats, so every commit repeated it. It now reads 1,024 inputs.
- **A lost task may move like any other.** It waited behind its own group's recomputation, and so left the worker that was about to have its input.

## What remains

At a fifth of the load the mean is already 1.34: about ten log rounds, broadcasts, and joins at the rate of one link. At full load, waiting adds 0.9 s.
A fifth of the slots are free, but they are scattered, and a group needs eight on one worker. Exact loads would gain only 0.04.

**Montage still moves 52 MB per task,** against 51 before and the model's 32. With runs of up to 2,400 tasks on 250 workers, its mean slowdown is 3.14 against 3.67, and the mix has
1.77 / 3.79 against 2.01 / 4.68. Its groups run in up to eight waves, so their tasks probably leave one by one; that was not traced. Counting a group's unready tasks only after
its ready ones are placed changed nothing (3.18; 51 MB). **Charging a leaving task the whole of a shared input, instead of half, helps:** Montage has 2.93 and 38 MB, and that mix 1.71 / 3.64.
Without Montage it is neutral (1.58 / 3.32; 3.2). It was [adopted](slot-waits.md#three-fixes) after a simulation of 1,000 workers.

A stencil of 50 stages over 32 tiles of 8 MB, on 16 workers of four slots, uses 8 to 10 workers and takes 14.0 s, for 12.5 s of sleeps in sequence.
