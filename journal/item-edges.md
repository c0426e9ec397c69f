# An item is an edge

## Problem

`node[key]` was a task that read its whole input. An exchange of N x N pieces had N x N tasks, moved 15 GB for 1 GB at N = 160, and was refused at N = 500. Dask's rechunks and shuffles
had the same tasks: a shuffle of 5,000 partitions had 322,449.

## Design

1. **Parts.** If tasks take items of an output, each item is serialized by itself, behind a table. The digest is still that of all bytes, so spill files, blobs and whole readers are unchanged. The commit
   also has a root. Each table entry has the hash of its part and key, combined with that root, so one part is verified alone.
2. **Selections.** A reader's arguments are encoded as before, but their positions refer to a list of (input, key) that precedes them. Since that list is in the arguments, `reuse=`, `retry`,
   `replay_task` and returned graphs carry it with no further field. A regular list compresses to some tens of bytes.
3. **Edge sets.** Tasks with equal wide rows of inputs, or of successors, share one row of the plan. The run's state machine still sees every edge, so recovery needed no change.
4. **Bundles.** A reader sends one request to each holder, up to 1,024 parts or 16 MiB. The holder verifies the parts, copies them into one object, and answers with its size and digest.
   That object then moves like any other, with flow control, TLS and spilling. A part that fails in any way is fetched as a whole output, and only that fetch reports a loss.
5. **Seeds.** The compiler orders the graph with a node for each item, as before, and keeps those positions in `Plan.seed_positions`. A reader that calls a library's `__getitem__` first takes the item's seed.
   The items that only one wide reader uses are implicit in that order: see [continent.md](continent.md).
6. **Prices.** A commit lists the sizes of up to 32 parts, and otherwise placement takes the mean. A reader's parts count as one private input on each holder.

An item stays a task, which reads only its part, if it is a result, has over 16 readers, or has items of its own. It also stays one if the user's own `__getitem__` may run, since each `node[key]` copies the globals anew.

## Options

**Splitting by the value alone** was the plan. But an output is split only if the plan has readers of its items; which parts it then has depends on the value alone, and its reference records the form for restores.
Otherwise runs that never use `node[key]` would pay this, in ms to serialize and to load:

| Output | Whole | In parts | In parts, with the check for shared objects |
|---|---|---|---|
| 1,000 arrays of 1 kB | 31 + 3.5 | 6.8 + 3.8 | 8.5 + 3.8 |
| 2,000 dicts with a polygon | 96 + 24 | 275 + 40 | 263 + 32 |
| 4,000 dicts with a string | 8.9 + 6.5 | 140 + 24 | 161 + 27 |
| 200 small dataframes | 132 + 13 | 214 + 37 | 265, and they stay whole |

**Shared objects** first prevented every split. But `{"core": tile, "edge": tile[0]}` is how a stencil is written, and item readers always got copies. So an output with only item readers is split regardless, and marked,
and `reuse=` gives it to no whole reader. It stays whole if the parts would be four times as large, or if it has a random generator.

**Other containers.** With only lists, tuples and dicts in parts, the reader of `array[i]` or `dataset["red"]` fetched the whole object, where a task on the holder used to send the item. A fallback in which the worker
returns a graph of item tasks would have kept the limit of 500 x 500. Instead such an object has a part for each item, and one for itself. That doubles its memory until it is read. Exchanges of rows take as long as those of lists.

**A wide join of one item,** as in `total.bind([scene["stats"] for scene in scenes])`, would keep every scene until the join ends. So with fewer than four items taken of an output, those tasks stay.

**A barrier task** with a manifest would give the store 2N edges in place of N x N. But holders change after its commit, and restores, `retry` and the reports would each need a case for it. It was not built.
**A Merkle path** for each part costs ten hashes and 160 bytes, and the digests only detect damage anyway.

## Dask

- The piece tasks of a chunk become one step that returns a list. It joins the chunk's task if nothing else reads that, and otherwise is a task, as for halos. Added nodes take no seed position.
- A dataframe's shuffle is one exchange up to 750,000 pieces, and has stages beyond that. A piece of a frame that matches its `meta` is one array of packed numeric rows, with a slice of each other column.
- Dask plans a transposition of 200 x 200 in three stages, each of which moves all bytes. Its graph has no chunk sizes, so `rechunks.py` composes the slices axis by axis, and crops at run time where a length is unknown.
  That is done only if it saves 2,500 items for each piece: at 500 x 500 and 1 GB, three stages were as fast as 250,000 pieces.
- Seed positions are kept for halos, rechunks in one stage and shuffles of up to 32 partitions. The others had stages whose tasks no longer exist.

## Measurements

All nodes and the client shared five cores of a machine whose load was 30 to 120 on 32 cores. Times varied by a third, and most rows are single runs. `python -m benchmarks.exchange` has 8 workers of 2 slots.

| Exchange | Links | Their least time | Run | With building and submitting | Moved |
|---|---|---|---|---|---|
| 1,000 x 1,000, 1 GB | Loopback | | 8.9-9.3 s | 14.9-17.0 s | 0.92 GB |
| The same | 100 Mbit/s | 8.75 s | 17.5 s | 23.8 s | 0.91 GB |
| 300 x 300, 3.2 GB, on workers of 128 MiB | 2,400 Mbit/s | 1.2 s | 6.3 s | 6.9 s | 2.8 GB, and 2.7 GB spilled |
| 400 x 400, 1 GB, with a worker killed | 400 Mbit/s | 2.2 s | 5.2-5.6 s | 6.1-6.5 s | 40 and 58 of 400 producers repeated |

So these runs are limited by the CPU, and none is within twice its links' time in all. CPU µs for each piece of 1 kB, with the costs per task and per byte:

| Process | First version | Now | What changed |
|---|---|---|---|
| Client | 8-9 | 6-7.5 | An item node is one object in place of three. With the garbage collector off, building takes 0.8 µs, and with it 2.8. |
| Leader | 6.4-7.8 | 3.3-3.8 | The readers of one exchange share one estimate of their bytes. |
| Each follower | 1.2 | 1.2 | |
| Workers | 26 | 24-25 | |
| Executors and kernel | 17 | 14-15 | |

`benchmarks.dask_workloads` on 4 workers of 2 slots, with links of 2,400 Mbit/s, against dask.distributed with its own peer-to-peer method and work stealing. Each figure is the median of three runs on one cluster.

| About 1 GB | Caravel | dask.distributed | Ratio |
|---|---|---|---|
| Rechunk of 128 x 128, with Dask's three stages | 3.98 s | 2.80 s | 1.4 |
| The same as one exchange, in three alternating rounds | 3.43, 2.26, 1.93 | 3.48, 2.58, 2.65 | 0.99, 0.88, 0.73 |
| Shuffle of 128 partitions, one round | 3.44 | 7.07 | 0.49 |
| Halos of 144 blocks, one round | 1.20 | 1.87 | 0.64 |

The goal was 0.5. The times include generating the data. A cluster's first rechunk took 4.1-6.5 s, against 4.0-4.4.

A check of 1 GB against a run of the same bytes without pieces, plus 20 µs for each piece, allows twice that time. Through `node[key]` the ratios were 1.2-1.5 at 200 x 200, and 1.5 at 500 x 500.
Through a rechunk they were 1.7-2.1 and 1.0-1.5. The former includes 0.6 s in which a new cluster imports Dask, and 0.3 s in which Dask builds its graph.
A shuffle of 5,000 partitions has 15,042 tasks, and took 45 s with its cluster's start. While the whole test suite ran on the same cores, that took 157 s,
the rechunk of 200 x 200 had ratios of 2.8 and 3.1, and the check of 1,000 x 1,000 did not end within 80 s.

## What stands in the way

- Each reader's spec still lists all N inputs: 90 MB through the leader at 1,000 x 1,000, and 8% of the workers' CPU to decode. A worker could keep one copy for each edge set.
- The workers' profile is flat. Finding a part takes 12%, mostly in cache misses, and each bundle has three more messages than a fetch. One request for several queued readers would share both.
- No part moves before the last producer commits, so producing and moving do not overlap. Collectors skip outputs in parts.
- Edges count toward `MAX_EDGE_COUNT` one by one, which limits `node[key]` to about 1,400 x 1,400.
- A holder whose link trickles is not reported as late for a bundle, since the leader knows no bundles. A silent or lost one is.
- An output in parts that only the store still has is read whole.
- `run_sequential` keeps a task for each item, as an independent reference. It loads the whole output for each.

## Wrong guesses

- That the item tasks were all of a rechunk's cost. Without them it still took 2.2 to 3.6 times its limit, because of Dask's stages.
- That a list of arrays and a bare array took one path. The array's shortcut came first, and its rows moved whole until a test counted the bytes.
- That the benchmark's `shuffle` shape, with fetches of 8 and 14 s on separate machines, would gain. Its readers take whole outputs. With 5 MB outputs on links of 400 Mbit/s, its longest fetch here was 1.7 s, so those remain untraced.
