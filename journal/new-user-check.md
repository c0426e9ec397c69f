# A new user's check

## Problem

The suite held the inputs that the code's authors had thought of. This check installed the wheel
outside the checkout, with and without extras, and followed only the README and `docs/`: about 170
API calls from scripts and pytest modules, and about 70 commands. Other load ran on the machine, so
all times are rough.

## Faults fixed

Each has a regression test.

| Symptom | Cause | Fix |
|---|---|---|
| After one task's `chdir`, `umask`, `alarm` or `close(1)`, later runs saw the change, crashed or failed in `print` | Only `os.environ` and `sys.stdout` were restored | `executor/process_state.py` |
| A task whose imports take longer than its `timeout` can never succeed (found by reading the docs) | Imports counted, and each timeout replaced the executor that had done them | The executor reports the function's start, only for tasks with a timeout |
| `functools.cache`, `singledispatch` and `cached_property` failed in a script | cloudpickle names the first, and meets a weak reference or a lock in the others | `serialization/reducers.py` |
| A script's remote traceback said `File "<dynamic-code>"` and had no source lines | cloudpickle 3.1.3 drops file names. Dask pins an older version, so only the installation without extras showed it, and only there can its test fail | The file name travels beside the code |
| `multiprocessing.Pool.map` of a script's function failed in a task | The function is not in the executor's `__main__` | Pools send such definitions by value |
| `sys.exit(0)` in a task's forked child gave exit code 1 | The child fell into the executor's error path | It exits directly |
| `@task` on a method lost `self` | `Task` was not a descriptor | `Task.__get__` |
| No cluster started under a 150-character `TMPDIR` | A Unix socket path has at most 107 bytes | The fork server then uses `/tmp` |
| Chunked `to_netcdf`: "cannot pickle '_thread.lock'" | xarray keeps its lock inside the target | Refused by name, with two remedies |
| Every Dask `compute` kept its result forever | See below | `client/retention.py` |
| `caravel result --json` crashed on a lone surrogate | The encoder accepts only UTF-8 | ASCII JSON |
| `store`, `worker` and `user` lacked `--json`; `up` and `init` lacked object storage; reopening with another bucket was silently ignored | | Added; refused |
| Cyclic outputs, `connect(cluster)`, `reduce(f, node)` and a non-numeric `submitted_before` raised errors outside `CaravelError`; `memory_limit=1e9` was refused | | Validated; accepted |

## Decisions

**Dask runs.** Deleting each run after `compute` would empty the dashboard and `caravel logs`.
Deleting at `close` misses notebooks, and blocks when the store is down. Deleting only the outputs
needs a new state in the replicated history. Chosen: a client keeps its newest 64 MiB of unnamed
runs. Many short-lived clients still add up, so `caravel delete --older-than` remains necessary.

**Process state.** Replacing the executor after any change would repeat imports for every task that
uses `signal.alarm`, so state is restored, for 3.4 µs per task with warm caches. A changed signal
mask does replace it: unblocking could deliver a fatal signal before the reply. Leftover threads
are only documented, because libraries such as fsspec keep one for the life of the process.
Their output lands in later tasks' logs.

**Assignments to a local module** (`settings.THRESHOLD = 0.5`) did not travel, so the cluster
silently differed from `run_sequential`. At first this was only documented, because shipping scalar
globals would also ship `is_initialized = True` without its state. Plain data now travels: see
[module-values.md](module-values.md).

**Interrupted waits.** A `KeyboardInterrupt` inside `concurrent.futures.Future.result` sometimes
became "cannot release un-acquired lock", since `Condition.wait` is Python code. The blocking client
now waits in `queue.SimpleQueue.get`, a single C call. A stress test then showed that about a quarter
of the signals sent in a call's first 100 µs were not handled until the wait ended, with either
primitive, so the wait restarts every 0.5 s.

**The cluster secret** stayed readable by task code. Executors run under the worker's account, so
hiding the worker's memory gains nothing while `cluster.toml` is readable. A second account needs a
privileged launcher and shared spill files. It was hidden later: see [task-isolation.md](task-isolation.md).

## Installations

| Environment | Result |
|---|---|
| Debian's Python 3.11.2, not root, a fresh clone whose path has a space | `make demo` took 47 s with its installation. `make test`: 903 passed in 133 s; 25 were skipped for lack of root, SeaweedFS or the real scene. |
| Python 3.13 from conda-forge | `make demo`, the unit tests, and the shipped-code and process-state tests pass. A 3.11 cluster refuses its client and names both versions. |

## Growth

Seconds on 2 workers with 1 slot each. Nothing grew clearly faster than its input.

| Job | Size | Time | At 8 times the size |
|---|---|---|---|
| Outputs of one run | 2,000 | 0.15 | 1.26 |
| `list_tasks` | 2,000 | 0.02 | 0.16 |
| A distinct name per task, with a progress bar | 2,000 | 0.22 | 1.82 |
| A distinct closure per task | 2,000 | 2.67 | 24.0 |
| Stored outputs of 5 kB | 500 | 0.46 | 2.80 |
| Distinct literals of 50 kB | 250 | 0.64 | 3.08 |
| Chunks of a Dask array | 1,000 | 0.56 | 2.21 |
| One output | 20 MiB | 0.32 | 2.16 |

A distinct closure costs 1.5 ms per task, 19 times as much as a shared function with an argument.

## Wrong guesses and remaining limits

- `rio.to_raster` of a chunked scene seemed to differ from its source. The pixels were equal; the
  coordinates differed by 2e-9.
- The first 9 MiB output in object storage took 13.4 s, and later ones 0.2 s. A direct upload to a
  new SeaweedFS server took as long, so the delay is the server's.
- A cluster directory of 1,000 characters failed at start with "cannot open path": SQLite's limit
  is 512 bytes. More than 400 bytes now raise `ConfigurationError`.
- `shuffle(...).to_csv()` is refused until `dataframe.shuffle.method` is `tasks`, as the error says.

## Second check

A wheel of a fresh clone, under an account without privileges, on Debian's Python 3.11.2. The script ran in
another directory than `caravel up`. It compared 29 Dask, xarray, rioxarray and scikit-learn computations
with Dask's `sync` scheduler and wrote Zarr and Parquet. A notebook ran in a real kernel.

| Symptom | Cause | Fix |
|---|---|---|
| `da.store` to a relative Zarr path succeeded, and the array had only zeros | Zarr keeps the path relative, and the chunks went to the worker's directory | The store is pickled with an absolute path |
| `to_zarr(mode="w")` was refused | Dask passes a thread lock in that mode | A write of whole chunks needs no lock |
| One user's log records went to another user's file | A module's `logging.basicConfig` outlived its run | The root logger is restored; see task-state.md |
| A fitted `MLPRegressor` in a module was not fitted in tasks | It holds a generator, so it counted as per-process | It travels, and only a draw is refused |
| A notebook's traceback had no source lines | Cells exist only in the client's `linecache` | The client adds them |
