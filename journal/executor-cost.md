# The cost of a new executor, and of a task

An executor serves [one client](executor-templates.md), so the mix starts 0.27 to 0.29 executors per task
(16 workers, 900 users). The scripts are in `experiments/executor-cost/`. Unless a figure says "idle", it
is one run on a shared 32-core VM with a load average of 20 to 60, on CPython 3.11. Page faults are counts.

## Roofline

| Step | CPU ms |
|---|---|
| `fork` and exit of a process with NumPy, without running Python | 1.7 |
| With the executor's modules, and one small task (400 faults) | 3.9 |
| Each further 1,000 copied pages, with their release | 3.9 |

A reference count is a write, so an executor copies a page for nearly every object that it touches.
Applying a context, importing the user's modules and loading a function touch about 700 more. That
gives about 7 ms before the interpreter's own work on cold caches.

## Kept

`measure.py new` counts fork, first task and exit, with NumPy / with xarray and scikit-learn too. A
profiler whose clock was the fault counter showed where the faults were.

| Change | Faults | CPU ms |
|---|---|---|
| First version | 1,654 / 3,136 | 15.0 / 36.8 |
| No iteration over `sys.modules`, which copied the page of each name | -255 / -1,471 | |
| Library options that equal the template's are not written | -241 / -256 | |
| Huge pages for a heap over 64 MiB (alone, in `fork_variants.py`) | | 3.9 to 3.6, so not used / 16.0 to 11.0 |
| Those three | 1,267 / 1,504 | 11.2 / 22.3 |
| Libraries' modified pages move to a memfd | 1,255 / 1,526 | 11.4 / 19.7 |
| Now, idle, three runs. The worker adds 1.0 ms. | 1,230 / 1,490 | 10.1 to 10.7 / 17.5 to 19.2 |

**Ancestors cost time.** 256 executors started at a constant 1.5 to 2.5 ms each although 16 processes forked
them. The guess was a lack of CPU. In fact 40% of the samples were in `anon_vma_clone`: for each mapping
with private pages, the kernel inserts a node into one tree per ancestor, under one lock. The memfd left
about 200 of 700 such mappings, and the insertions fell from 33% to 15% of the samples. Spawners' clones no
longer have clones, and templates are 0.15 s of imports apart instead of 0.05. These three were not timed
apart. Together they took a new user's run from 0.96-1.10 s to 0.76-0.83 s, once 1.02 (idle).

**Idle executors** were first limited to four per slot. Eight clients on two slots need 16, so each worker of
the no-op benchmark started about 100 executors. Limited by memory, it starts 17.

**A no-op task** rewrote NumPy's options, because each task has a new `contextvars.Context`. Skipping default
options took a batched task from 84 to 42 µs in the executor. A client with other options still pays that.

**The allocation round trip** is gone for outputs up to twice their function's mean size and 8 MiB: the
worker allocates before the task, and frees the unused part after it. A task with a 200 kB output took 317 to
337 µs against 433 to 512, and 132 to 158 µs of the worker's CPU against 184 to 205 (idle, alternating).
Larger outputs keep the round trip, because their memory would be held for the whole task.

## Rejected

| Attempt | Result |
|---|---|
| Merge each library's five mappings into two with `mprotect` | 3.9 to 3.7 / 16.0 to 12.2 ms. It makes constants executable and relocations writable in processes that parse untrusted files. |
| Copy the known pages with one `process_madvise` call | 3.5 ms per 1,000 pages against 3.9. The exception is not the cost. |
| Fork from a process that has already loaded the client's code | Not built. It would save about 700 faults per executor, but a worker starts only about three per run, and the forks would share the connections that top levels open. |
| Pass idle executors between the workers of a machine | Not built. It would help only a machine with many workers, which a fleet does not have. |
| Send a task before its predecessor ends | Not built. The wake that receives a reply already starts the next queued task, short tasks go 24 to a batch, and a successor may not start before the commit. |

## Result

Idle 32-core machine, alternating, three runs each. The other changes of 0.3.0 are included.

| | 0.2.1 | Now | Goal |
|---|---|---|---|
| `benchmarks.throughput --runs 640`, no-ops/s | 106,000 to 110,000 | 96,000 to 107,000 | 150,000 |
| CPU µs per no-op: store, worker, executors and interrupts | 102, 58, 60 | 106, 66, 79 | |
| `benchmarks.single_runs --graphs chain`, ms per hop | 0.98 to 1.26 | 1.30 to 1.36 | 0.9 |

Both goals are missed. At the 26 cores that this benchmark keeps busy, 150,000 tasks/s allows 173 µs per
task, of which the store and the client take 122. The profiles of the worker and the executor are flat: no
function of the worker has over 9%. The executor's increase is the comparison of options and captured state
before each task.

## 1,000 workers on one machine

Isolation costs this stand-in most of its capacity; 0.2.1 sustained 15,000 tasks/s on it at 1.45 ms of CPU
per task. One run per row on an idle 32-core machine, with 20 s of arrivals and worker kills:

| Load | Executors per task | CPU ms per task | Outcome |
|---|---|---|---|
| 900 users, 3,200 tasks/s | 0.41 | 8.4 | Slowdown p50 1.9, p99 5.6; 51 GB |
| 1 user, the uniform mix, 4,700 tasks/s | 0.10 | 3.5 | p50 1.08, p99 1.69; 53 GB |
| 1 user, the uniform mix, 8,700 tasks/s | 0.05 | 3.2 | p50 1.38, p99 3.71; 56 GB |
| 8 users, the uniform mix, 2,700 tasks/s | 0.38 | 8.3 | p50 1.25, p99 1.88; 52 GB |
| 8 users, the uniform mix, 5,000 tasks/s | 0.36 | 9.0 | 3,000 tasks/s sustained; 50 GB |
| 8 users, 15,000 tasks/s | | | A request for the list of workers timed out after 10 s |

One user starts each executor once, so changes of client cost about 5 of the 8 ms. Workers take 1.5 to 1.8 ms
of the rest.

Eight users do not help, because a worker with 64 MB keeps one idle executor beyond its slots. In the last
row, about 900 processes were runnable. The logs of the first 37 s had no election and no suspicion, and
neither memory nor process IDs ran out; why that request timed out is not established. With workers at nice
17 the benchmark did not finish in time either. Workers now poll a busy fork server less and wait longer
before they repeat a request, which had no measurable effect on a copy of the overload on four cores. There,
moving queued tasks took 34% of the workers' Python time, updating transfers 18%, and starting tasks 9%.

With an executor in every slot, which takes 4.4 s to start, a 5,000-way fan-out starts in 228 ms (187 to 237)
against a goal of 100.
