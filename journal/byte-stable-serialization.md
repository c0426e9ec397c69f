# Byte-stable serialization

## Problem

A recomputed output must match its committed digest. Pickle records things that are not part of a
value: which equal strings are one object, set order (in Python 3.11 the hash of `None` is an
address, whatever the hash seed), whether an array is writable, and uninitialized padding.

## Options

`experiments/byte-stable-serialization/compare_picklers.py` builds 300 generated values twice, with
different histories, and compares the bytes. Timings are from a loaded machine and are rough. The
first two options keep arrays in band, which explains their array times.

| Pickler | Unstable | 20 levels of shared lists | int | Small dict | 8 MB array | 10,000 tuples |
|---|---|---|---|---|---|---|
| cloudpickle | 165 | 139 B | 3.4 µs | 3.5 µs | 7.7 ms | 1.5 ms |
| No memo (`fast`) | 89 | 9.4 MB | 2.8 µs | 3.1 µs | 7.9 ms | 0.7 ms |
| Canonical (chosen) | 0 | 142 B | 0.7 µs | 6.5 µs | 22 µs | 26 ms |

Dropping the memo is exponential on shared values, cannot pickle cycles and splits shared mutable
objects, which changes results. It also raised `KeyError` inside CPython on a value with many
frozensets.

The canonical pickler keeps the C pickler and its memo. Its `persistent_id` replaces each immutable
object with one representative of its value, and sorts sets. The price is a Python call for each
object: over 2 µs for each small tuple. Arrays and bytes, the usual large outputs, do not pay it.

## Deliberately not normalized

Data under a mask, Fortran order and the sharing of mutable objects are visible to successors.
Changing them could give a wrong answer, where an unstable digest gives a clear failure.

## Bugs found

- The cross-process property test found that a repeated `longdouble` scalar depended on identity.
- Review found that interning hashed every byte of a large `bytes` object. The key is now the length
  and a prefix, with the full hash only on a collision.

## Large collections

The Python call for each object turned out to matter: analysts return sets of pixel coordinates and lists of
records. A collection of 64 or more items is now split into columns by type, with `map`, slices and
`itertools` only, and each column goes through a C encoder whose bytes depend on values alone.

`marshal` version 2 on the whole value would be simpler, but it turns NumPy scalars into bytes, splits shared lists
and is exponential on shared tuples. Reference counts would prove cheaply that a row is not shared, but the bytes would then
depend on references from outside the value. Instead the encoder records the IDs of the rows that it flattens, and starts again
without flattening if one occurs twice.

`python -m benchmarks.serialization`, 400,000 items, idle 32-core machine, median of three alternating runs. Each cell
is the time to serialize and the growth of peak memory. "Before" is the former pickler.

| Value | pickle | Before | Columns | Slowest of three |
|---|---|---|---|---|
| List of floats | 8 ms, 4 MiB | 44 ms, 3 MiB | 26 ms, 4 MiB | 27 ms |
| List of strings | 89, 29 | 264, 43 | 45, 6 | 78 |
| List of tuples | 133, 30 | 2,035, 161 | 143, 24 | 183 |
| List of lists | 119, 31 | 226, 31 | 216, 66 | 227 |
| List of dicts | 123, 31 | 419, 32 | 306, 65 | 347 |
| List of NumPy scalars | 991, 79 | 7,382, 378 | 18, 0 | 19 |
| List of dates | 537, 75 | 4,488, 339 | 39, 17 | 47 |
| Dict of floats | 90, 35 | 329, 49 | 70, 11 | 71 |
| Set of integers | 91, 0 | 447, 0 | 143, 21 | 178 |
| Set of floats | 42, 0 | 2,456, 110 | 189, 22 | 198 |
| Set of strings | 139, 30 | 512, 52 | 565, 13 | 636 |
| Set of tuples | 206, 31 | 4,322, 242 | 665, 24 | 747 |

Sets stay at up to 4.5 times pickle, because they must be sorted. Ordering strings by hash was expected to beat
`sorted`, and only saved memory. Flattening short lists and dicts gains little and doubles their peak memory, for the set
of IDs. Lists of dataclasses and other objects still pay the call for each object.

Unfinished runs of 0.2 hold digests of the former bytes. A restore whose digest differs tries the former pickler too.

## Objects of libraries

72 ordinary functions ran twice in each of two processes, in random order and with a dirtied heap. 16 gave varying bytes.
Five had equal values:

| Object | Cause | Now |
|---|---|---|
| PyTorch tensor, and `state_dict` | The storage's address is a key in its pickle | The storage's bytes, out of band. A slice omits the rest of its base. |
| SciPy `KDTree` | Nodes hold pointers | Zeroed. A load recomputes them. |
| Arrow array after a join | Uninitialized capacity of a buffer | Compacted if it has unused bytes |
| Matplotlib figure | Transforms key their parents by `id` | Renumbered |

The other 11 have unequal values, which a serializer must not hide: a timestamp inside gzip, zip, xlsx, PDF or netCDF bytes,
measured durations (`GridSearchCV` and a dataclass), a temporary path, the order of rows or dict keys, and uninitialized
data under a mask.
