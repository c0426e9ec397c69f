# One executor per client, forked from templates

## Problem

In 0.2.1 each slot had one executor for all users, and patches undid what a run had changed. They could
not cover libraries. Two users passed their own keys and called `boto3.client`, and the first key signed
both requests. Options, figures, caches, threads and open files passed on likewise. Each executor also
imported every package itself: 256 tasks of 0.4 s that import xarray and scikit-learn took 24 to 30 s.

What a new executor costs, and how that was reduced, is in [executor-cost.md](executor-cost.md).

## The key

An executor serves one `(client_key, environment, cpus)`. The leader hashes the authenticated name, the
run's user and the client's random ID into `client_key`, so no client can choose another user's key. A
retry gets a new key, and a run stored by 0.2.1 has none and uses its run ID.

| Alternative | Why not |
|---|---|
| An executor per task or per run | 11 ms of CPU each, against 0.25 ms for a no-op task |
| An executor per user | Two notebooks of one user have different variables and library state |
| `threadpoolctl` for `cpus` | It covers BLAS and OpenMP, but not Numba, NumExpr, Polars, OpenCV or child processes. Variables cover all, at the price of one import per value of `cpus`. |

## Templates

A registry process keeps a tree. Each template is a fork of its parent that has imported further modules
for 0.15 s or more. A spawner is a fork of a template that is set up as an executor. A fork, never its
parent, reads a request, so a shared template sees no user's variables.

- **No supersets.** A template that has every package would be the fastest to find, but an import can
  register an accessor or patch another library, and a result would then depend on who ran before.
  Large packages are imported first and submodules last, so that different requests share the slow steps.
- **Lazy imports.** The first `DataArray` imports Dask, for 0.27 s, which every new executor would repeat.
  Executors report the imports that libraries make, and later templates for the same packages have them.
  That does not help a first run, whose executors all start together, so this one case is also in a table.
  Imports by the user's code, and those after a task has changed a variable, are not reported.
- **Variables.** Reads of `os.environ` during imports are recorded. A package that iterates over it counts
  as reading all, except Dask, fsspec, donfig and Numba, which search for a prefix and were the only ones
  of 26 packages that iterate. Native `getenv` calls cannot be seen, so prefixes stand in for them. A
  native library that reads an unrelated name while it loads is the known gap.

## Fork safety

After each import the template checks its threads, descriptors, children and shared mappings. Anything
unknown leaves that module to the executors. Of 25 modules tried with two threads, these left something:

| Library | Left | Its own documentation or source | Decision |
|---|---|---|---|
| OpenBLAS (NumPy, SciPy, OpenCV) | A thread pool | `openblas_fork_handler` shuts it down before a fork. A trial fork confirms that. | Safe |
| jemalloc (PyArrow, so pandas and xarray) | `jemalloc_bg_thd` | Its manual: after `fork` the thread is disabled in the child | Safe |
| NumExpr | A thread pool | `interpreter.cpp` starts a new one if `gs.pid != getpid()` | Safe |
| PROJ (pyproj) | `proj.db` open | Its fork handler invalidates the cached SQLite handles | Safe |
| Polars | Its own thread | Its user guide says to use `spawn`, not `fork` | Executors import it |

Generators are state too. NumPy's global one, PyTorch's and each unseeded `random.Random` of an import are
reseeded in every executor. A library's own module-level `numpy.random.default_rng()` is not.

## What a run leaves behind

Checking at the end of a run was rejected: the client learns of the end as early as the worker, and can
overwrite a netCDF file before the executor has gone. Exiting after every task that leaves a file open
would cost a fork per task for a cached dataset. So each task's end flushes such files and releases
readers' `flock` locks, and the executor then serves only that run and ends with it. A thread is the user's
if the user's code started it. Other threads count only if the idle process uses CPU time.

## Pauses

A heartbeat would need a thread and the GIL. The worker instead reads `/proc/PID/stat` once a second for
tasks that have run over a second, and kills an executor that is stopped three times without progress.
That counts as a crash, or a task that stops itself would run forever. The launcher restarts the fork
server on the same socket; in 0.2.1 each worker started its own, which would now repeat every import.

## Result

`python -m benchmarks.executors --runs 0`: 256 tasks of 0.4 s on 32 workers x 8 slots, on an idle 32-core
machine. Seconds, three clusters each. The versions were measured in separate series.

| | 0.2.1 | Now |
|---|---|---|
| Importing the packages once | 2.5 to 2.7 | 1.7 |
| First run on a new cluster | 23.7, 24.1, 30.4 | 2.38, 2.61, 2.62 |
| A new user's first run | 0.44 to 0.85, in other users' executors | 0.76, 0.78, 0.79, 0.81, 0.83, 1.02 |
