# The continent: a million tasks with 20,000,000 pieces

## Problem

The scenario `continent` has 1,002,858 tasks of 0.1 s and 20 transpositions of 1,000 x 1,000 pieces. On the 1,600 free slots its bound is 63 s, and the goal was 1.5 times that.
Its client alone needed 211 s of CPU and 9.9 GB. All times here are CPU times on a machine whose load was 100 to 400 on 32 cores. They varied by half between runs.

## The least cost

| Step | Least | Counted as |
|---|---|---|
| Building | 3 s | A `__getitem__` in Python that returns a new tuple takes 0.16 µs, without the collector. |
| Compiling | 8 s, and 1 s for each pass over the pieces | Plain chains take 8 µs per task. |
| Committing | 50 s, and 130 to 200 s on separate machines | One leader: 20,000 commits/s on one machine with batches ([large-runs.md](large-runs.md)), and 5,000 to 7,500 in the mix ([scale-out.md](scale-out.md)). |

The steps do not overlap. So even a client that cost nothing would miss the goal on separate machines.

## Implicit items

The compiler gave each piece a task's entries, in four lists and a dict. It counted, ordered and rewrote them in about ten passes, and then removed them. No pass had over a sixth of the time.

Now a wide reader whose inputs are all new items of known tasks gets no entries for them. Its row has their containers, and the readers of one exchange share that list, so work on it is done once.
Seed positions and depths count the implicit items. One set detects a second use of an item. Then, or before a reordering, the items get their entries, and the former code runs.
Only the tasks from the first implicit reader on move, so repeated expansions are linear in all.

| | Before | After |
|---|---|---|
| Compiling a tenth: three simultaneous pairs, s | 13.5, 14.7, 10.7 | 4.6, 6.1, 4.1 |
| Compiling all, s | 163 | 47, 50 |
| Building all, which is unchanged, s | 48 | 34, 48 |
| Peak memory, of which 4.0 GB are the nodes | 9.9 GB | 5.1 GB |

The columns of the plans were equal at full size, and for 3,000 random graphs with shared, nested, sliced and reordered items, as were their item keys. `tests/unit/test_implicit_items.py` has one graph of each kind.
Three smaller changes are in those figures, and were not timed alone: `struct.pack` for the selections, one dict in place of two for a list's positions, and one scan for equal rows in `GroupPacker`.

String keys gain as much as indices, and keys that differ within a reader about half. **Two readers of each piece, or a reader that also takes another node, gain at most a third,** since their items need entries.

## Options

| Option | Verdict |
|---|---|
| Only faster passes over the entries | Not built. The memory would have stayed. |
| Identify an item by container and key, with no set of nodes | Not built. It needs one key for each reader, and the set takes a tenth of the compilation. |
| Start the traversal again after a second use | Not built. The encoder has stored literals by then. |
| Replace a list of items by one object in `bind` | Not built. It would free the nodes, and with them the collector's time. But an item's identity decides its sharing, seeds and fingerprint. |
| A smaller `ItemNode` | Not built. It inherits 13 slots and needs 5, so `Node` would have to become two classes. |
| Shared rows in the leader's validation and indexing | Not built. Scaled from two sets, those take 10 s each, with their cost per task. |

A piece takes 0.7 µs to build without the collector, 0.85 with the benchmark's threshold, and 1.9 with Python's default. In a heap of 20,000,000 it takes about twice that.

## Rehearsals

Each ran through `benchmarks.scale_out`, with six machines on loopback addresses and four shared cores. None had an election or a wrong result. Their slowdowns mostly show the shared cores.

| Workers x slots | Tasks | Pieces | Bundles | Latency, s | Leader, s of CPU | Its rounds | Workers, s of CPU |
|---|---|---|---|---|---|---|---|
| 8 x 8, before the change | 29,172 | 20 x 179 x 179 | | 90, a slowdown of 1.6 | | | |
| 24 x 8 | 32,289 | 2 x 1,000 x 1,000 | 46,000 | 145 | 28 | 11,766 | 144 |
| 48 x 4 | 9,444 | 8 x 192 x 192 | 54,000 | 131 | 23 | 8,755 | 142 |
| 6 x 8, with tiles of 8 kB and no sleeps | 1,002,858 | 20 x 1,000 x 1,000 | 96,000 | **Timed out** after 1,200, at 62% | 427 | 135,010 | 1,152 |

So the full size has still not run to its end. In the last row the client took 85 s and kept 4.8 GB. The leader had 0.27 GB at the start and 0.52 GB at 47%, which extrapolates to 0.9 GB.
The coordinator needs 21 s and 0.4 GB for its references.

A round costs these leaders about 2 ms, and had only one to five commits. A busy leader's rounds are larger, so its cost per commit cannot be read from the table.
On 250 workers there are 5,000,000 bundles of four pieces. At up to 2 ms each, that is 40 s for each worker.

`experiments/continent/simulate_busy_leader.py` runs four of the 20 sets on 250 workers, with a bound of 10 s:

| The leader's time per command | Duration, s | Messages per task |
|---|---|---|
| None | 13.4 | 3.4 |
| 150 µs | 34.6 | 3.8 |

The second is 1.15 times its leader's 30 s for the commits. So a saturated leader causes no storm of offers or moves, and the run's duration follows from its cost.

**The prediction for separate machines** is 250 to 400 s, a slowdown of 4 to 6: 50 to 90 s in the client, 20 to 35 s to validate and index, and 170 to 280 s of commits and edges.

**[On separate machines](targets-on-machines.md#the-continent)** it then took 271 s, a slowdown of 4.35: 88 s until it was saved, and 182 s to run.

## What stands in the way

- One leader commits each task of a run (bugs/N965).
- The nodes of the pieces, and the collector's passes over them (bugs/N821).
- A bundle of 4 kB takes five messages. The answer to its request could carry the bytes.

## Beside 250,000 trivial tasks

The slowest run of one task took 0.61 and 0.42 s, with a median of 0.04 s. No replica was blocked for over 69 ms. In the 14 slowest runs the wait was spread over all steps: up to 0.16 s until the proposal,
0.14 s until its reply, 0.12 s until the start, and 0.1 s after the commit. Each waits for a few iterations of the leader's loop, the longest of which take 50 to 70 ms. So there is no single stall to remove. Nothing was changed.

## Wrong guesses

- That the client was what kept the run from its goal. The leader takes two to three times as long as the client now does.
- That the pieces were the leader's largest cost. At about 3 µs each they are a quarter to a third of it.
