# The executor model

User code can segfault, hold the GIL, leak and ignore signals, so each slot is a process. The problem
was to make 8,000 of them affordable on one machine, and to move 30 MB between them cheaply.

All timings here are rough: they come from a shared 32-core VM with a load average of 8 to 50, on
CPython 3.11.7. `experiments/executor-model/measure.py` runs the task runner without a store.

## Starting executors

| Loaded in the fork server | Time per fork | Mappings |
|---|---|---|
| msgspec | 0.5 ms | 89 |
| NumPy | 1.1 ms | 139 |
| rasterio | 4.3 ms | 466 |

One process would need 35 s for 8,000 forks with rasterio, so up to eight accept from the same socket.
800 executors start in 1.1 s and 8 in 0.5 s, which is the import time. Importing rasterio starts no
thread. Without the preload, each executor that reads a tile would import it itself, in 0.14 s.

## Dying with the worker

`PR_SET_PDEATHSIG` follows the parent, which is the fork server, and misses grandchildren. A watchdog
thread needs the GIL and a process ID. A fork server that watches workers becomes a single point of
failure. Instead each executor holds a pipe with `O_ASYNC`, `F_SETSIG(SIGKILL)` and its process group as
the owner, so the kernel kills the group when the worker's end closes. The fork server is needed only
for new executors and exit codes, and a worker that finds it gone starts another.

## Memory per executor

Reference counts make an executor copy a shared page for almost every object that it touches. A bare
fork has 0.85 MiB of private pages before any of our code runs. After tasks that return a small array:

| Change | Private KiB |
|---|---|
| `gc.freeze()` only | 4,296 |
| Sample tasks run in the fork server (lazy imports, specialized bytecode) | 2,848 |
| Rejected: also fill the allocator's free blocks (`fill_heap_holes.py`) | 2,836 |
| Reseed NumPy with `set_state`, not `seed()` | 2,668 |

Under the Caldera mix (160 executors, 16 s, one run each) the heap also kept the peak of each wide join,
because malloc is told to keep freed blocks for large arrays:

| Change | Private KiB | Page tables, KiB |
|---|---|---|
| None | 4,022 | 188 |
| Trim growth above 512 KiB, at most every 3 s and when idle (chosen) | 3,617 | 184 |
| Also fill free blocks | 3,411 | 192 |
| Trim, and no rasterio preload | 3,706 | 116 |

The guess that GDAL was the cost was wrong: it adds 68 KiB of page tables and 274 mappings. Filling free
blocks gains 6% here but depends on allocator internals. The goal of 1.5 MiB is missed.

## A no-op task

One message each way. With eight executors and the worker on one core it costs 52 to 60 µs of CPU
(worker 22 to 25). Unpinned on the loaded machine it costs 100 to 111 µs; a bare socket echo between two
Python processes cost 21 to 58 µs there. A 16 KB array in and out costs 210 to 220 µs unpinned.

- Polling before `recv` cut the executor's context switches per task from 0.86-1.12 to 0.67-0.80 and
  its CPU from 22-47 to 17-26 µs (one slot, three alternating runs). With eight slots the difference
  was within the noise.
- Logs go to a pipe that the worker reads: one `read` per silent task. A memfd was not built, because
  it can be bounded only by making the task's writes fail.

## A 30 MB chain

An edge costs one copy (heap to arena), one hash and, once warm, no page fault. Copy plus hash, in ms:

| Method | Fresh pages | Reused, not yet mapped | Reused and mapped |
|---|---|---|---|
| `pwrite` | 21 | 9 to 13 | 9.5 |
| Shared mapping | 32 | 20 | 3.4 |
| Shared mapping, one byte per 64 KiB read first | 32 | 9.4 | 3.4 |

The first version used `pwrite`, on the wrong guess that it would be close to `memcpy`. The writer now
asks `SEEK_DATA` whether a chunk is resident, and picks. Hashing each 256 KiB after its copy took 5.2 ms
against 8.5 ms for two whole passes.

Inputs come from one private mapping of the arena that outlives tasks. After a task, `pagemap` shows
whether it wrote to a range, and only such a range is dropped. A weak reference shows whether user code
kept an input; its pages are then copied before the worker recycles them.

| Design | ms per hop | Plain loop | Faults per hop |
|---|---|---|---|
| Arena, consumed outputs stay cached, until the arena is full | 28 to 37 | 1.9 to 3.2 | 470 |
| Arena, a consumed output that no peer read is freed (chosen) | 9.3 to 14 | 3.4 to 6.0 | 0 |
| The input stays in its executor (`keep_in_executor.py`) | 5.7 to 8.7 | 3.4 to 6.0 | not counted |

The arena misses the goal of 3 ms over the plain loop, by 1 to 6 ms; on a `LocalCluster`, with
the commit, a hop took 15 to 19 ms beside a plain loop of 2.5 to 6.4. Keeping the input in the executor
is 2 to 5 ms over, the cost of the hash. It lost on robustness: the only copy is then in the process
that runs user code, so a crash, a timeout, or a mutation followed by a retry destroys a committed
output and replays the chain, and fails the run if a step is not deterministic. Untried: a NumPy
allocator that places arrays in the arena, and copying on a second thread.

## Bugs

- Two modules appended a limit named `MAX_CODE_CACHE_SIZE`. The later, smaller value made the cache evict
  a function as it arrived, and its task never started. Every integration test with more than 4 KiB of
  code hung. A unit test now rejects duplicate names.
- A task's `os.environ` assignments stayed for the next user's run. Found by reading the code. Restoring
  everything would undo what packages set on import, so assignments are attributed by the call stack.
