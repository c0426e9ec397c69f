# Detecting changes between binds

## Problem

Each `bind` must see the current state, and 6,000 binds with their submission should take 100 ms.
Serializing a small settings module takes 2 ms. 0.2.1 compared a large array at doubling intervals, so
a change that was undone within one interval gave a silently wrong result.

## Options

Figures in this table are from single trials on a loaded machine.

| Value | Option | Outcome |
|---|---|---|
| Small objects | Compare `gc.get_referents` by identity | Chosen: 3 µs for a plain function, 10 µs with a settings module |
| | Compare small dicts as memory too | 11.1 to 10.2 µs, within noise. Dropped. |
| Long lists and dicts | Compare CPython's pointer table as memory | Chosen. Unlike `==`, it tells `1` from `True`. |
| A 30 MB array | Hash it at each bind | 4 ms each, or 24 s for 6,000 |
| | Sample it, or make it read-only until submission | Not built: misses one pixel, or breaks the program |
| | Soft-dirty page bits | The kernel did not have them |
| | Asynchronous write protection of userfaultfd, read with `PAGEMAP_SCAN` | Chosen: 3 µs with huge pages and 15 µs without. It sees writes by system calls too. |

The scan is skipped while the process has had no page fault. Shared mappings are always read in full. A value
that is costly to compare first kept the intervals of 0.2.1 after about 0.2 s of exact comparisons. That could still miss a
change, so [every bind now compares](direct-call-check.md).

## Cost

`python -m benchmarks.graph_building` on an idle 32-core machine, in three alternating runs. Each figure is
a run's median for building and submitting, in ms. 0.2.1 ships neither large global, and its sweep is wrong.

| Workload | 0.2.1, 30 tasks | Now | 0.2.1, 6,000 tasks | Now |
|---|---|---|---|---|
| Plain function | 3.1, 3.3, 2.8 | 3.7, 3.4, 4.1 | 74, 61, 60 | 114, 103, 163 |
| Settings module | 3.8, 3.7, 4.4 | 4.0, 3.6, 4.3 | 57, 55, 51 | 136, 141, 179 |
| And a 30 MB array | 3.7, 4.6, 3.9 | 47, 48, 50 | 56, 52, 58 | 237, 279, 346 |
| And a dict of 100,000 items | 4.3, 4.0, 4.0 | 14, 15, 15 | 56, 50, 48 | 239, 236, 244 |

| 1,000 tasks | 0.2.1 | Now |
|---|---|---|
| A sweep of one global | 12, 11, 15 | 2,113, 2,139, 2,644 |
| Each wraps one list of 1,000 paths | 4,589, 4,829, 4,962 | 65, 67, 74 |

The 100 ms are missed. A plain `bind` takes 9 µs instead of 1, over half of it for the context. The array
added 45 ms to each submission. [A later entry](store-and-submission-cost.md) has the cause and newer figures.

## Wrong guesses

- `UFFDIO_REGISTER` takes 32 bytes, not 24. Only the buffer check of Python 3.14 showed it.
- A pickle buffer's `obj` is not its array, so a sweep first hashed the 30 MB for each state.

## Changes that 0.3.0 missed

| Change | Cause | Now |
|---|---|---|
| `madvise(MADV_DONTNEED)` | It causes no page fault, so the scan was skipped | Every check scans. A discarded page counts as written. |
| A write to the NumPy array under an Arrow array | Arrow objects counted as immutable, even `csv.ReadOptions` | Their buffers are tracked. `/proc/self/maps` shows whether foreign memory is private. |
| `frame[0, "area"] = 1` in Polars | The native object inside has no pickle, which counted as unchanged | The nearest object around it that defines a pickle is compared by that pickle |
| State behind an integer handle | No reference shows it | An object with its own pickle and `__del__` is compared by its pickle |

Comparing every object that defines a pickle would close the last gap entirely. It would also hash each dataframe at each
`bind`, so it was not built.
