# Intermediates stay in memory, whatever their type

## Problem

0.5.0 uploaded every intermediate output with an unverified type, because a recomputation might give other bytes. That covered most raster code: an array beside an
`Affine` or a CRS, a masked array, a rioxarray tile. Sixteen chains of 30 MB tiles took 7.3 s with an `Affine` and 1.05 s with a tuple. On the mix of rasters,
uploads were 1 to 4 s of the mean critical path. Rolling windows were expanded too: a 91 MiB cube gave 6,077 MiB of outputs.

## Design

1. **More verified types.** They save nothing. This alone takes the chains with an `Affine` from 7.3 to 1.16 s.
2. **Remainders.** For any other output, the commit has the pickle, the library-built buffers, and a digest of each array. A recomputation matches its arrays by digest,
   in any order, and joins them to the remainder. The joined bytes are the committed ones.
3. **A value digest** omits masked elements. It is the one case in which a restore may commit another digest for an output that has been read.
4. **Format versions.** Each output records its own, and a run's environment has the one for its new outputs. Version 1 keeps overlapping views, and omits two caches of
   pandas. It is two conditions in a subclass of the pickler, and no frozen copy.

## Measurements

Three cores of a busy machine, with every node on them. The scripts are in `experiments/intermediates-in-memory/`.

`chains.py`: 16 chains of 7 tasks of 0.1 s, 30 MB each, on 4 workers of 4 slots. The range of three runs.

| Value | 0.5.0 | Now | Stored now | Gain from |
|---|---|---|---|---|
| Array | 1.11-1.15 s | 1.09-1.29 s | 0 | |
| rioxarray with its CRS | 4.05-4.69 | 1.33-1.46 | 0 | Verified types |
| Array and an unverified object | 7.30-7.54 | 1.33-1.39 | 8 kB | Remainders |
| Masked array, with a seventh masked | 12.1-12.7 | 2.73-2.94 | 0 | Value digest. The time includes NumPy's slower masked arithmetic. |
| Array and an unverified object of 2 MB | Not run | 3.57-4.26 | 3.6 GB | Nothing |
| Polars frame | Not run | 4.53-4.83 | 3.4 GB | Nothing |

The mix of rasters, at 6 workers of 4 slots, 35 tasks/s, scale 0.1, links of 400 Mbit/s and 20 s. The commits are those before and after the first two of this work, alternately.
A seed has only 14 to 16 runs, so the last column is the slowest one.

| Seed | Commit phase of the mean critical path | p50 slowdown | Highest slowdown |
|---|---|---|---|
| 1 | 2,802 to 32 ms | 2.88 to 1.70 | 5.05 to 2.29 |
| 2 | 3,951 to 36 ms | 3.98 to 2.44 | 5.73 to 3.04 |
| 3 | 995 to 24 ms | 2.13 to 1.45 | 4.21 to 3.18 |

`serialization_cost.py`: CPU time to serialize one output, the least of three alternating runs, which differed by up to 80%. The copy into the arena is the same in both: 16 µs and 3.4 ms.

| Output | 256 KiB: 0.5.0 | Now | 30 MB: 0.5.0 | Now |
|---|---|---|---|---|
| Array | 6 µs | 6 | 6 | 6 |
| Array, `Affine`, CRS | 307 | 204 | 199 | 210 |
| rioxarray | 548 | 602 | 552 | 603 |
| rioxarray with a source path | 827 | 1,281 | 1,005 | 2,603 |
| Array and an unverified object | 89 | 145 | 87 | 1,445 |
| Masked in one quarter | 110 | 204 | 113 | 3,429 |
| Masked at random | 109 | 192 | 109 | 5,742 |

An integer takes 2 µs and a small dict 18 µs, about 1 and 2 µs more than before. The last four rows were followed by an upload in 0.5.0, which the table omits. Their new cost is one more
pass of the hash, at 20 GB/s, or at 5 to 9 GB/s with a mask. The difference in the second row is noise: its code is the same.

## Options

**Where a remainder goes.** A blob would need an upload before each commit, and references across `retry`, `reuse=` and shards. In the commit it needs neither. A remainder of a rioxarray tile
has 3 kB after compression, and tiles differ in their coordinates and paths, so equal ones are rare. zlib with the function's first remainder as its dictionary leaves under 300 bytes
where only the path differs. The spec carries that dictionary, because a worker could otherwise not know which ones the shard has. Tasks that start before the first commit have none.
A run's table is keyed by digest, so a retry copies it without renumbering.

**Which arrays are recomputed.** All out-of-band arrays was the first idea. But SciPy's splines hold uninitialized workspaces as ordinary arrays, trees build their nodes in `__reduce__`, and
scikit-learn's k-means sums in the order of its threads. So an array counts only if a walk of the value's referents reaches its memory, and the walk does not enter the models of those libraries.
Inside any other library's unverified object, it counts from 256 KiB on.
A wrong exclusion costs what 0.5.0 cost. A wrong inclusion fails a run after a crash. PyTorch's CPU parameters are included, as a `state_dict` always was.

**A large remainder** is stored with its output, as before. With the thresholds of lineage copies set to 0, so that the leader requests a peer's copy of every output, the chains of
arrays took 1.40-1.52 s, against 3.57-3.78 s for storing them. That is a lower bound, since no commit waited for its copy. But two crashes would lose such an output, which survives any number today. So
it was rejected. Storing only the remainder, as a blob, would fix the row with 2 MB and keep that property. It is not built. Polars gains nothing from either: its pickle is one
buffer, and `group_by` orders rows differently in each process.

**Masked elements.** Zeroing them would give stable bytes, but `data` below a mask is often the `nodata` value or an original reading, which successors use. Making the value digest the
output's only digest would take a mask into every transfer, spill file and blob check. So the reference takes the new digest with its new generation, which readers already follow.

**Views.** Copying the range between a view's bounds would send the gaps of a window over a slice. Instead, axes whose strides are multiples merge into the axes of a base that has
each element once. Others, such as strides of 2 and 3, are copied as before. Below a saving of 64 KiB a view stays a writable copy. Views in a function's state stay views too. Their change detection had also expanded them, with `ravel`, at each `bind`.
The fingerprint of an idempotency key covers closures and defaults, so it changes for such a view. Keeping it would have needed the expanded pickle.

The rolling range over 91 MiB now has 625 MiB of outputs, from 6,077. Its CPU time fell only from 5.0 to 4.0 times that of Dask's threads, and the aim was 3. The rest is about 2.3 ms for each of
its 4,105 tasks, spread over the client, three replicas, the workers and the executors. A profile of the executor showed no large item.
By process, against 4.1 s for the threads: executors 5.4 s, the leader 3.0, two followers 2.3, two workers 3.6 and the client 1.6. So the views now cost little. With two slots,
each commit is its own log entry and sync on three replicas, and the leader polls between them. The aim needs fewer tasks or cheaper commits.

## Checks

`tests/faults/test_library_outputs.py` kills workers after a read. Besides, about 100 functions of common libraries ran alone and beside an array and an unverified object, in three processes, two with a
perturbed heap and a shuffled order. Every output with a remainder or a value digest was reproduced. Seven verified ones were not, as in 0.5.0: they hold timestamps, temporary paths or a set's order.

An independent check ran 102 chains of rasterio, rioxarray, masked, pandas, GeoPandas, SciPy and scikit-learn steps on the Landsat scene, with a perturbed heap, and killed both workers after all
301 outputs had been read. None differed, and 269 were restored, against 42 of 309 in 0.5.0. Two more chains copy uninitialized data from below a mask, and do not reproduce:
`fillnodata` beyond its search distance, and [N740](bugs/N740-arrow-array-keeps-masked-bytes.md), which is fixed.

## Wrong guesses

- Verifying rioxarray's accessor looked free. But `encoding["source"]` survives a reprojection, and is often a temporary file, so such tiles would have stopped surviving a crash. They get a remainder.
- The masked digest first seemed complete without the mask, which is a buffer of its own. A mask under 4 KiB is in the remainder instead, and a different one would have been joined unnoticed.
- The new format was first for outputs only. A returned graph recognizes an unchanged input by serializing it as an argument, so it then copied every view through the store.
- Per-output versions seemed enough for upgrades. A later task of an old run may write to a broadcast, which used to be a copy, so a run keeps its format too.
- Excluding models seemed enough. The regression script of N136 then failed: Matplotlib's `viridis` is one object per process, and holds an array of 8 kB once any task has called it.
  So small arrays inside libraries' objects are saved.
- Verified types seemed to have no caches in their pickles. But a result of a cached or setup function outlasts its task. Another task's `.filled()` sets a masked array's `fill_value`, which its
  slices inherit, `.rio.bounds()` fills the accessor, and `get_lonlats(cache=True)` adds two large arrays to an area of pyresample. All three failed after a crash, and survived it in 0.5.0.
  So a task that can reach such values has no verified masked or geospatial output, and no recomputed array inside a library's unverified object. Its rasters get a remainder, and its
  GeoDataFrames are stored. A search for the shared objects would be exact, but it misses slices, and takes time in proportion to the cache for each task.
- A read-only view seemed safe from writes. But `numpy.add.at` ignores that flag in NumPy 2.4, and changed every row of a broadcast, where 0.5.0 had changed one element.
  So a task fails if the digest of a view's base has changed, which costs two passes of the hash over the base.
- Eleven regression scripts used a masked array or an `Affine` to get a stored intermediate. They now wrap it in `StoredValue`.

## Open

- An object that a library itself keeps for all tasks, and that caches an array of 256 KiB or more, can fail a recomputation as the colormap did. No such case is known.
- Uninitialized data that leaves its mask, as in `return masked.data, masked.mask`, now differs after a recomputation of the masked input. In 0.5.0 that input was stored.
- If over 1,024 specs are in use together, a run's remainders can exceed 24 MiB. At 48 MiB the shard refuses the commits of those above 512 bytes, and their workers store the whole outputs. It first dropped them: see sharing-check.md.
- A new leader's admission control does not count the remainders that were saved before its election.
