# Shared use, from the docs alone

A model tester that wrote none of these features did an analyst's and an operator's jobs from the README and the docs: allowed failures, packages,
GPU steps, and usage and time reports. It read source only after a finding. It used the sync and async clients, the command line, and the dashboard
in Chromium. All nodes were processes on three shared cores, so the times are single runs and only show orders of magnitude.

Each job could be done from the docs. No result differed from `run_sequential` or a direct computation. One combination could not work: a Dask GPU step
with `setup(in_client=False)`.

## Found and fixed

| Finding | Cause | Fix |
|---|---|---|
| CPU workers ran the GPU step's `setup(in_client=False)`, in every Dask graph, and where a function or a callable object was an argument. With `.to("cuda")` the run would fail. | A Dask step's state has the code of all arguments of its graph, and any task's state has the code that its inputs may hold. | In a graph with several pools or resources, a task without resources keeps only the deferred globals that its function and literals reach. |
| A setup function that missed its weights file completed the run, with a `TaskFailure` for each tile. | An `OSError` while loading is retryable, and so had the kind `exception`. | `is_of_function_load` |
| After a leader was killed during the saves, the retry recomputed 11 to 27 of 99 good tiles, in 7 of 7 runs with store disks. | Stale receipts ended a save. | The holder uploads again. In 6 of 6 runs the retry then repeated only the bad tile. |
| `requirements=["numpy==1.26.4"]` failed a task that used no NumPy. | The client's NumPy 2 has the print option `override_repr`. | NumPy takes the options that it has. A library may refuse the client's defaults. |
| 400 GPU tasks on 2 GPUs reported "9.18 s of work on 5 slots", and a wait for a GPU "fewer than 0.1 of 4 slots". | The report knew only the run's pool. | Bounds and waits per pool and resource |
| A wait in the default pool counted other users' tasks in the GPU pool. | The same | Only the pool's tasks count. |
| `caravel replay RUN` said "no task has failed". Lists of runs showed only `completed`, and the dashboard called a timed-out last attempt completed. `caravel result` printed a line of Caravel's source. | They predate allowed failures. | Each shows them. |
| `--requirement requirements.txt` asked the index for `requirements-txt`. | It is a valid name. | It is refused. |
| Errors did not name the pool that lacks a version, or mention `requirements` for a missing module. | | They do. |

The docs now also say that `node[key]` of a failure is that failure, that Dask ignores a dataframe's annotations and a `caravel.task`'s options,
and that `reuse=` treats `FILE.py:FUNCTION` and an import of that file as different code, as 0.5.0 did.

The first fix had two wrong attempts. `snapshot_argument` cannot take a Dask step's `SharedValue`, and a `LinkedArgument` must not be pickled.
Running the setup function at the first read of its global would need no analysis, but its imports and changes would then occur inside a task.

## Open

- [N802](bugs/N802-gpu-wait-names-no-holder.md): a wait for a GPU names no holder.
- A package build counts as `queue` in the time report. Only the stall reason names it.
- If workers are lost before a join is ready and its inputs are recomputed for it, those are not saved. After all workers were killed at that moment, the retry repeated all 100 tiles.
- A task that crashed its executor in each attempt was delayed by 10 s when a worker of its pool was killed and restarted meanwhile. That matches the wait for an absent worker.
- `client.get(..., allow_failure=True)` is accepted, and can return a `TaskFailure` for a whole collection, with the warning.
- Dask steps that call a function of `__main__` took about 3 ms each, mostly in `load`. 1,667 tasks took 4.9 to 5.3 s, and 3.9 to 4.8 s on 0.5.0.

## What held

| Job | Tried | Result |
|---|---|---|
| Bad tiles | 500 windows of a Landsat scene, of which one was truncated, one hung and one caused SIGSEGV. Two steps, as one join and as a `reduce`. | The mosaic of 497 in 9.7 s, of which 7.2 s were failed attempts. Without a fault, 3.0 s. The retries executed 7, then 3 of 1,001 tasks. |
| | Items, returned graphs, `submit_graph`, `finish_branches`, `reuse=`, `get_output`, `replay_task`, `iter_completed`, a shared run, `max_concurrency`, a cancellation | As documented |
| | 317 MB of inputs on two shards and in SeaweedFS, with a drain and kills of a worker, the leaders and all nodes | Right results |
| | 100, 5,000 and 20,000 failures | 0.3, 11 and 61 s. Without failures, 0.06, 0.7 and 2.4 s. So a failure costs about 3 ms. |
| Usage | Four tasks, of which one raised after 4 s | 16.1 s of slot time |
| | A wait behind a run that failed or was cancelled, and a cancelled waiting run | Each named the holder, with 4.0 of 4 slots. |
| | The dashboard's row of a merge | `merge(...) from load_tile('s.tif', row=9)` |
| Packages | A client with scikit-learn 1.5.2, workers with 1.9.1, and a local index | 6.4 s for the first run, and 0.13 s for the second |
| | 25 forms of `requirements`, an index that was down, child processes, joblib | Clear errors, or the right version |
| | Kills of uv, its worker and both leaders during a build. The last matching worker drained, or was killed. | The run waited, said why, and completed. |
| GPUs | 4 and 400 tasks that locked their device, two users, `--count 2` with UUIDs, 20 option values, 9 values of `--resource` | No device was shared. One load per device and user's turn. |
| | Kills of each pool, the leaders and all nodes, and a drain | Right results |
| Exchanges | 125 cases of `node[key]` on large lists, dicts, arrays, frames and datasets: values, flags, errors, aliases and seeded draws | Equal to 0.5.0 and to `run_sequential`. A 40 x 40 exchange of 160 kB items took 0.9 s, and 3.9 s on 0.5.0. |
| Combined | A seeded 16 x 16 exchange into GPU tasks, with a failed producer and a crashing reader, under kills in the run and in its retry | The retries equalled the sequential result in 22 of 22 runs. |
| | Requirements with GPU tasks, deferred setups, returned graphs and retries | Right versions |

Not tried: a real GPU, separate machines, pauses and partitions, a full package cache, and a task that ends its worker.
