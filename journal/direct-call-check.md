# Checking tasks against direct calls

## Method

The contract of [live state](live-state.md) and the [context](client-context.md) was checked independently of
its implementation. `experiments/direct-call-check/compare_programs.py` runs model-written programs against a
cluster with another working directory and an empty environment. Each binds a call, makes it directly, and compares
the `repr` of both results. The cluster shares the client's file system.

| Programs | Written | First pass: equal, error, silently different | After the fixes |
|---|---|---|---|
| `programs.txt`, 114 | From the docs, before reading the code | 78, 14, 22 | 105, 3, 6 |
| `second_programs.txt`, 44 | After the first fixes, aimed at weak points of the code | 29, 9, 6 | 41, 2, 1 |
| `third_programs.txt`, 24 | After the second fixes, mostly about top levels | 20, 1, 3 | 24, 0, 0 |
| The second set of [live state](live-state.md), 33 | Earlier | 25, 5, 3 | 31, 1, 1 |

Only a first pass predicts unseen programs: 68%, 66% and 83%, on sets that were chosen to be awkward. Nine in ten
is shown only for programs that the fixes have seen.

## Findings

| Kind | Cause | Fix |
|---|---|---|
| A module that a task imports first read default values | The assignments that it needs were computed and then dropped | Keep them |
| `__subclasses__()` of a script's class was empty | The search ended one round early | End only after an idle round |
| A top level that opens a Zarr store, GeoTIFF or netCDF file with `mode="w"` erased it in each new executor | Only `open`, `os` and `shutil` were watched | A trace function stops a library call with that mode and an existing path |
| A top level's append or `to_csv` repeated | The same | Writes go to a memory file until the imports end, so a log file still serves tasks |
| A change that was undone between two sampled comparisons was missed | A time budget | Every bind compares |
| Assignments and registrations in installed packages were dropped | Only a table of options travelled | See below |
| A pool's initializer set a global that its workers did not see | Each function was copied with its own globals | A fork resolves the name |
| Lost: attributes of array subclasses, `ABC.register`, Pydantic constraints, `AWS_REGION`, `DASK_ARRAY__*` | | They travel |
| A module's generator object advanced from run to run | It counted as a connection. Its test case had been replaced by `iter(range(...))`. | Refused |

Exact comparison has a price: the time of a graph's binds is their number times the size of a nested value, or of an
array where `userfaultfd` is unavailable. A refusal at the budget would stop programs that are only slow, so `submit`
logs the remedy instead.

## Changes to installed packages

| Option | Outcome |
|---|---|
| Compare each module with a copy taken after its import | Not built. It cannot tell the user's changes from a library's caches, and misses those before Caravel is loaded. |
| Search the packages for the user's functions | Not built. It misses constants, and would have to repeat at each bind. |
| Give modules a class with `__setattr__` | Not built. It does not see classes or dicts. |
| Select the assigned paths from bytecode, and read their live values | Chosen. It is the rule that globals follow, and costs nothing for a program without such a statement. |

A call such as `yaml.add_constructor` names no path, so a table maps such functions to the state that they change.
That table is necessarily incomplete. An assignment through a parameter, as in `patch_library(numpy)`, is missed too.

## What remains

- Silent, and documented: a global seed, Numba's frozen globals, writes through an array's view, one object in two
  arguments, `memory://` files, an attribute added to a dataframe, and the `repr` of a returned rasterio `CRS`. That
  `repr` shows a cached EPSG code, which would make an output's bytes depend on earlier calls.
- Errors: a variable whose name is only in an argument or a file, `query` with `@NAME` in an argument, and a dataset
  or a boto3 client in a script's global.

## Two users

`check_leaks.py` lets one user's tasks leave a marker in variables, library caches, figures, loggers, threads, files
and outputs. Another user's tasks and 14 API calls then look for it.

- The `base` of a large input array was the whole arena, with the other user's outputs. It is now the input's range.
- The temporary directory is shared, like any file of the worker's account. So is the worker's home directory, for
  clients whose own it lacks.
- Nothing else was found, and every API call was denied.
