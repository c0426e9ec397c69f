# The memory of 9,000 processes

## Problem

1,000 workers x 8 slots used 41 GB after 30 s of the peak mix and 52 GB after 755 s; the target is 32.
The benchmark reports the fall of `MemAvailable`, so page tables, kernel objects, the store and the
clients all count. An executor had 2.9 MiB of private pages, and 100 KiB per executor is 0.8 GB.

Sizes below are `Private_Dirty` in KiB, from single runs unless stated. They vary by about 30 KiB.

## What an executor copies

A fork that performs only some steps of an executor shows the cost of each:

| The fork performs | KiB |
|---|---|
| Nothing, after `fork()` of libc | 92 |
| Nothing, after `os.fork()` | 568 |
| One task with a loaded function, after `fork()` of libc | 688 |
| One task that imports a shipped module, likewise | 1,232 |
| The same after `os.fork()` | 1,512 |
| Also the set-up: descriptors, signals, one environment variable (148), the executor's objects (104) | 2,040 |

So a task itself needs only a third of the pages. Of 460 copied pages in a later sample, 182 equalled the
parent's and 192 differed in at most four words: a reference count or a cache entry.

## Kept

| Change | Executor | Workload |
|---|---|---|
| The fork server performs the set-up; functions' modules load without the import system | 2,238 to 1,880 | Just after the start |
| That, and inputs pass through one fixed buffer instead of three copies | 2,895 to 2,068 | The mix after 10 s |
| The direct import alone | 1,780 to 1,655 | One task |
| Clear the type cache before the warm-up (workers: 8,130 to 7,818) | 1,940 to 1,906 | 800 tasks of 9 KB on 48 slots |
| The worker arms the liveness pipe; the warm-up includes a cached function | 1,924 to 1,796 | The same |
| The fork handlers of `threading` and `logging` are registered after the fork | 1,796 to 1,656 | The same |

The figures at full size are in [code-versions.md](code-versions.md).

## What grew in long runs

Outputs up to 64 KiB are on the worker's heap until their run ends, and malloc returns only the top of
the heap. So each worker kept the size of its own largest burst. With tasks of a tenth of the duration on
24 workers, a worker's heap grew from 1.9 to 18 MiB in 20 s, and an executor's from 0.3 to 0.9. The
other mappings grew by 1 MiB. Nodes now trim their heaps every 10 s. Between
bursts, a worker had 10,317 KiB with an interval of 30 s and 7,859 with 5 s, for 1.3 more page faults per
task. In a burst both had about 13,800, so trimming does not lower a peak that all workers share.

## Rejected

The code of the first two is in `experiments/process-memory/`.

| Attempt | Result |
|---|---|
| `fork()` of libc | 1,796 to 1,494, but the C API requires the handlers, and preloaded libraries need theirs |
| Intern attribute names first, on adjacent pages | 1,940 to 1,932; worker 8,130 to 8,056 |
| `from os import ...` for the calls after the fork | 1,796 to 1,802 |
| 80 warm-up rounds instead of 16 | 1,796 to 1,848 |
| `PYTHONMALLOC=malloc`, with `LD_BIND_NOW` | 1,796 to 2,224 |
| No fillers in the free blocks; six times as many | 1,796 to 2,026; 1,656 to 1,624, with larger page tables |
| Fillers in the launcher | Worker 7,948 to 8,062 |
| Trim an executor's heap from 128 KiB of growth instead of 512 | Heap 470 to 404, CPU per task 263 to 288 µs |
| Free the inputs before the output is copied | Heap 470 to 489 |
| Start executors on demand | Not built: at 80% load every slot is used within seconds |

The wrong guess was that scattered identifier strings were the cost, because most changed reference
counts belonged to strings. `perf record -e page-faults` showed a flat profile: about 100 faults in the
interpreter loop, 50 in frame pushes, 80 in attribute lookups and 50 in allocators.

## What remains

52 s of seed 21 with worker kills peaked at 35.0 GB. Near its end, executors had 16.5 GB, workers 12.2
(3.3 of it held outputs), kernel objects and page tables about 4, and the store 1.1. **A long burst
therefore still exceeds 32 GB.** Evicting consumed outputs or cached copies sooner was not tried: it
would trade memory for recomputation and fetches.
