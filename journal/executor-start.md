# Making an executor's start cheap

An executor serves one client, so the mix starts 0.32 to 0.46 of them per task. In 0.3.0 those starts were
60% of a machine's CPU time, and a task held its slot 25 to 43 ms beyond its function. The goals were 6 ms
of CPU per start with NumPy, 10 with xarray and scikit-learn, and 10 ms of slot time per task.
This entry continues [executor-cost.md](executor-cost.md). The scripts are in `experiments/executor-start/`.

The first changes (635d49d) were made without notes. Their gains below were measured afterwards, by removing
each. `address_space.py` is what remains of that work; its figures are lost.

## Roofline

A fork and exit of a process with NumPy takes 1.7 ms, and 3.9 with one small task (400 page faults). A
reference count is a write, so an executor copies a page for nearly every object that it touches.
A profile of a start from a client's spawner, with NumPy, on a busy machine:

| Share of the CPU time | For |
|---|---|
| 32% | Page table entries of 7,300 inherited pages: copied by the fork, and released by the exit |
| 30% | 890 page faults |
| 25% | Python, on cold caches |
| 8% | The rest of fork and exit, mostly 200 mappings. With xarray and scikit-learn there are 860. |
| 5% | Other system calls |

The faults are spread evenly. Of 904 before the first reply, the fork takes 75, seeding 72, comparing the
libraries' options 95, the function 66 and pickling its array 134 (`fault_profile/`). No step is left
whose removal would gain a fifth.

## Each change by itself

`measure.py same` gives each task a new executor, and counts fork, task and exit in the spawner and the executor.
An idle 32-core machine, CPython 3.11, three runs, alternating with 0.3.0. Eight variants ran at once and 0.3.0
ran alone, which favors it. The letters select variants in `variants.patch`.

| | NumPy, ms | And xarray, scikit-learn | Faults |
|---|---|---|---|
| 0.3.0 | 11.2-13.0 | 19.6-21.0 | 1,410 / 1,640 |
| **Now** | **6.6-7.0** | **11.2-11.7** | 890 / 1,130 |
| Now, running alone, on another such machine | 5.5, 6.0, 7.1 | 8.8, 10.1, 10.9 | |
| Without the client's spawner (`measure.py new`) | 9.8-10.4 | 14.4-14.7 | 1,345 / 1,625 |
| Without huge pages for the heap (c) | 7.2-7.6 | 16.8-17.4 | |
| Nor a contiguous heap (ca) | 7.2-7.8 | 17.1-18.7 | |
| Without merging each library's code and constants (m) | 6.4-6.9 | 11.7-12.3 | |
| Nor moving its data to a file (r) | 7.2-7.6 | 16.8-17.4 | |
| Without warming up the client's spawner (w) | 6.6-7.2 | 11.5-12.0 | 935 / 1,190 |
| Without filling free blocks (f) | 6.3-6.7 | 10.8-11.7 | 900 / 1,145 |

**The goals are met only in the best runs, and only from a client's spawner.** The worker adds 0.7 to 1.2 ms.

- **Huge pages help although they do not last.** The first write splits each page table entry, and a client's
  spawner had none left. The likely reason for the gain is that the kernel handles the pages of a large folio
  in batches. Building them delays a template's first executor by 12 to 165 ms.
- **The contiguous heap** exists so that huge pages can cover it. It was not removed without them.
- **Merging mappings** gains at most 0.6 ms. Unlike the variant that was rejected before, it leaves relocations
  read-only, and only makes constants executable, as `ld -z noseparate-code` does.
- **Filling free blocks** saves no time. It was added to save memory.

## The client's spawner

The template's spawner never reads a client's code. After a client's third start it forks a spawner that accepts
only that client's digest, and loads its context and small functions. A trace function ends the load if it
reaches the user's code or imports a package; the executors then load the code themselves.

That fallback is silent, and it hid two things. A named tuple's generated `__new__` counted as the user's
code, so one such value cost a client its spawner; that is fixed. And a client that has imported a package that
no template can have, such as Polars, never gets one; that remains.

**Referring a burst.** Requests that had queued at the template's spawner each loaded the code themselves. They
are now sent on to the client's. On an overloaded 8-core VM (100 workers, 1,500 tasks/s offered, alternating,
two complete pairs) CPU per task fell from 11.1 and 10.2 ms to 10.1 and 8.5.

## Time in the slot

256 workers on 64 VMs of 4 cores, at 80% load with kills. Ten runs with early starts held a slot 12 to 14 ms beyond
the function, and a first run on new VMs 21. One run on 1,000 workers had 10.3. 0.3.0 has no such counter; its 25 to 43 ms are from 500 and 992
workers. So **the goal of 10 ms is narrowly missed**, and the gain of early starts by themselves was not measured.
One more run had counters for each case, and 16.6 ms in all:

| The task's executor | Share | Wait for it, ms | Until the function starts | From its end to the reply |
|---|---|---|---|---|
| Has the function | 21% | 0.3 | 1.3 | 2.7 |
| Loads a new function | 41% | 0.1 | 2.4 | 2.9 |
| Was started early | 15% | 0.1 | 3.6 | 4.3 |
| Starts now, from the template's spawner | 8% | 21 | 9.6 | 3.4 |
| Starts now, from the client's spawner | 14% | 61 | 4.2 | 3.7 |

Waits of over 100 ms make up 6.0 of the 16.6 ms. They are probably each VM's first import, since all 2,048
slots wait for it once. Without them, the last two waits are about 12 and 25 ms. The last column includes the
copy of the output. With one user, on one VM, the whole figure is 2.6 ms (`slot_times/` gives this table there).

### Bursts

`bursts.py`: each new client starts some tasks at once on four workers, which share four cores of a VM. Cells are the mean
time until a function starts, in ms, and the machine's CPU ms per task. Three alternating runs.

| | 4 tasks | 8 | 24 |
|---|---|---|---|
| **Now** | 19-21; 28-33 | 26-32; 17-24 | 48-69; 12-17 |
| Evict idle executors 0.1 s after a start (`delayed-eviction.patch`) | 19-20; 29-35 | 28-30; 20-23 | 46-50; 13-15 |
| That, and the template's spawner serves until the client's has loaded (`serve-while-loading.patch`) | 14-15; 23-28 | 22-23; 23-25 | 44-49; 18-21 |
| No client's spawner, and eviction once a second; one run | 16; 26 | 25; 22 | 43; 16 |

An exit is a quarter of an executor's cost, so delaying evictions looked sure, and a first single run showed 7 to 24%.
It was merged on that figure. Three runs showed no gain beyond the noise, and it was removed again.

Serving while the client's spawner loads is a real trade. It takes 6 ms off a small burst, and costs a third more CPU time
in a larger one. At the peak that would be under 1 ms per task, or 0.2% of slot time, while CPU time is what
limits a dense machine. So it is not used.

## Rejected

| Attempt | NumPy, ms | And xarray, scikit-learn | Why |
|---|---|---|---|
| The heap in a private file mapping, so that a fork copies only the entries in use (F) | 6.9-7.0 | 10.8-10.9 | The guess was a third less. But each read fault maps 16 pages, so the spawner soon had 23 of its 24 MB mapped again. |
| The same with huge pages in the file (Fh) | 6.4-6.8 | 9.9-10.3 | 3% and 11%. Moving a live heap needs two system calls with no Python between them, through `makecontext`. |
| Seeds from Python's own SHAKE instead of OpenSSL's (s) | 6.2-6.7 | 10.7-11.6 | 25 faults, for a private module and 2 µs more per task |
| `LD_BIND_NOW=1` | 6.5-7.2 | 11.1-11.5 | No gain |
| Fork clones after 3 ms of backlog instead of 15 | | | 42 against 45 ms in a burst of 24, once: within the noise |

## Python 3.14

| | NumPy, ms | And xarray, scikit-learn | Faults |
|---|---|---|---|
| 3.11 | 6.6-7.0 | 11.2-11.7 | 890 / 1,130 |
| 3.14 | 6.3-6.7 | 10.3-11.1 | 755 / 995 |
| 3.14, with the template's objects made immortal (i) | 5.2-5.6 | 8.9-9.2 | 460 / 560 |

3.14 is 5% cheaper, which is no reason to recommend it. Immortal objects would meet both goals. They are not
used, because the variant overwrites reference counts through `ctypes`, and walks the whole heap before a template's
first executor can start. With a supported call for it, this is the next step.

## Density on one machine

Both goals are missed by far. 32 cores, scale 0.001, 20 s of arrivals with kills, one run each, at 74bc0fb:

| Workers, offered tasks/s | Sustained | Starts per task | CPU ms per task: all, workers | Slowdown p50 / p99 (ideal p99) |
|---|---|---|---|---|
| 250, 3,700; 900 users | 3,186 | 0.46 | 8.7, 2.6 | 2.2 / 5.4 (2.3) |
| 400, 5,650; 900 users | 2,534 | 0.51 | 9.8, 3.7 | 14 of 165 runs unfinished after 25 s |
| 1,000, 15,300; one user | 7,131 | 0.03 | 3.8, 1.9 | 7.1 / 18 (1.9) |

At 9b0e66b, on another such machine, with 900 users:

| Workers, offered tasks/s | Sustained | Starts per task | CPU ms per task: all, workers | Slowdown p50 / p99 (ideal p99) |
|---|---|---|---|---|
| 128, 2,020 | 2,289 | 0.34 | 9.3, 2.9 | 1.4 / 3.5 (4.8) |
| 192, 2,790 | 2,754 | 0.42 | 9.1, 3.0 | 1.7 / 4.6 (2.6) |
| 250, 3,700 | 2,646 | 0.44 | 9.1, 3.3 | 2.3 / 6.3 (2.3) |

So a machine sustains about 3,000 tasks/s, as it did with 0.3.0 on the earlier mix. Cheaper starts have not shown here.

The goals were 3.5 ms with 900 users and 1.2 with one. At 0.46 starts per task, even 6 ms per start is 2.8 ms,
and a task without a start costs 3.8. A worker's profile is flat: in its Python code, executors' replies, the
store's messages, starts and fetches each take 5 to 16% of the samples. Of the executors started early, 13% and
27% never got a task in the first table's first two rows, against 2 to 3% on 256 workers that were not overloaded.

## Real code

An idle 32-core machine, three runs each.

| | Now | Reference |
|---|---|---|
| First run of 256 tasks of 0.4 s with xarray and scikit-learn, s | 2.25, 2.41, 2.42 | Their import: 1.62, 1.69, 1.76. So 0.23 to 0.32 over import and task; the goal is 0.3. |
| The scene, later runs, s | 2.86, 1.89, 1.95 | 0.2.1: 4.15, 2.15, 2.27 |
| The scene, a cluster's first run, s | 2.57, 2.53, 2.64 | 0.2.1: 4.76, 2.27, 2.33 |
| CPU-bound mix of 50 users at 70%, 76% and 85% load, slowest of about 30 runs | 2.26, 2.32, 3.51 | Ideal: 1.65, 2.59, 3.09 |

The first pair of scene runs had a noisy machine. In the others, the first run is 0.3 s slower than in 0.2.1,
which imported NumPy and rasterio when the cluster started. A template may have only what its client asks for, so that
import now waits for the first run. The CPU-bound mix is at 0.9 to 1.4 times the ideal, but 86 runs give no p99.

## Idle memory

`idle_memory.py`: 60 clients, each with three of ten packages, use a cluster of five slots. Processes and
their proportional set size, one run each:

| | New | After the last run | 100 s later | 200 s later |
|---|---|---|---|---|
| 0.3.0 | 12; 0.13 GB | 364; 6.1 GB | 303; 6.0 GB | 303; 6.0 GB |
| Now | 12; 0.14 GB | 302; 8.4 GB | 97; 5.4 GB | 21; 0.6 GB |

Idle spawners now exit, and templates that are two minutes idle share 384 MiB. The peak is higher, probably because each
spawner copies its heap into huge pages. It counts against the templates' budget, an eighth of the memory of the machine or
its cgroup. Twice the script ended at 0.13 GB, which was no gain: an unrelated mount had restarted the fork server.

## A cluster's first run

A first run of one task took 1.1 to 1.7 s in a script that had imported pandas and Dask. Its template imports the same packages, and began only at
that run. Of 1.25 s of CPU time, those imports took 1.02, the copy into huge pages 0.13, and all other steps 0.1.

A `LocalCluster` now requests its caller's template when the fork server starts. `experiments/idle-memory/first_run.py`, three alternating clusters of 4 x 8 slots,
in two series between which the machine's speed changed:

| Seconds | With NumPy: start; first run | With pandas and Dask too |
|---|---|---|
| Before | 0.70-0.77; 0.16-0.20 | 0.63-0.78; 1.28-1.38 |
| That request, and the fork server starts before the launcher's imports | 0.75-0.83; 0.04-0.05 | 0.69-0.79; 1.09-1.36 |
| Before, second series | 0.51-0.54; 0.12-0.15 | 0.53-0.58; 0.90-1.02 |
| Also: the root template and the registry import concurrently, and a first task does not wait for huge pages | 0.49-0.61; 0.02-0.03 | 0.51-0.58; 0.64-0.77 |

The last two changes were not timed apart. I expected the whole start to overlap with the imports. But the fork server needs most of that time for
Caravel's own modules, so a second of imports gains only a quarter. A client of a running cluster gains only the huge pages' time.

[idle-memory.md](idle-memory.md) changes when a client gets a spawner, and when a heap gets huge pages.
A new profile of a start was as flat as the one above, and nothing was removed from it.
