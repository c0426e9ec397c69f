# One adapter for each library

## Problem

Knowledge of libraries had no boundary. A scan of strings and imports found a library other than NumPy in 79 files of `serialization/`, `executor/` and `graph/`.
PyTorch was in 24 of them, and a reducer could be in any of 11 tables. `serialization/` had 25,584 lines, and 70 modules at its top level.
Moving code was dangerous, since a pickle names the module of each function that it calls, and that name is part of an output's digest.

## Stored names

| Option | Result |
|---|---|
| Keep each loader in its module, and move only the code that writes | It splits each reducer from its loader, and leaves about 30 modules at the top level. Not built. |
| A stub module that re-exports, as `graph/dask_*.py` did | It works, but needs 36 files. |
| Stored modules that are put in `sys.modules` in advance | Every scan of `sys.modules` would see them. Not built. |
| **One table, and a finder that creates a stored module on demand** | Chosen: `protocol/stored_names.py`. A defining module ends with `keep_stored_names(__name__)`. |

The importer imports no defining module itself, since that module imports the stored one, possibly in another thread. A module-level `__getattr__` does it.
The restricted loader reads only namespaces, so it imports the defining module, and only for a name that it allows.

A search for functions in reductions found two names that the documented table lacked: `_format_annotations` and `write_atomically`.

**Mistake.** `context/option_credentials.py` stayed as a file after its stored function had moved. The finder is last in `sys.meta_path`, so the file hid the stored module,
and a process without the fsspec adapter could not have loaded that name. The test of the documented names found it. Another test now forbids such a file.

## The interface

`LibraryAdapter` has 52 optional fields, not the 8 of the first sketch: that is how many kinds of knowledge the core had. There are 51 adapters.
The picklers ask `describe_class`, which is cached by class and replaces a chain of tests by name.

Three kinds of knowledge cannot wait for an adapter's import:

- The modules with options. A finder in `sys.meta_path` needs them under the global import lock, where a nested import could deadlock. They are listed in `registry.py`.
- Settings that an executor restores although the client never imported their library, such as GDAL's.
- Names in text, such as environment variables. They are in `variables.py` and `names.py`.

IPython remains in five files of the core, since it runs the user's program and has no values to adapt. `context/inline_backend.py` remains because stored options name it.

**Mistake.** A renamed attribute of a pickler broke a caller that was written at the same time. mypy does not see that, since the picklers derive from cloudpickle's untyped class.

## The picklers of 0.2 to 0.4

They were a frozen copy of 1,208 lines. They now extend the current picklers and override what differs. So a change of a current pickler can reach them, and
`test_earlier_digests.py` pins their bytes, as 0.5.0 produced them. It fails without, for example, the override for NaNs.

A corpus of 238 values was serialized in five forms (formats 0 and 1, and those of 0.4, 0.3 and 0.2) before and after the change. All 1,163 results that are equal in two processes of the
old code were equal in the new code. The other 27 have addresses or random tensors.

## Size

| Step | Lines of `serialization/` without adapters |
|---|---|
| Before | 25,584 |
| Subpackages, their longer imports and the calls for stored names | +145 |
| Reducers and class tables | -1,621 |
| Options, registries and generators | -529 |
| Resources, writers and allowed globals | -1,063 |
| The earlier picklers | -557 |
| The checks at import | +73 |
| Features that were added meanwhile | +970 |
| After | 23,002 |

The goal was 22,000, and these steps missed it even without those features, by 32 lines. The adapters have 4,697 lines, so the whole package has grown.
The wrong guess was that much else repeats. Outside the earlier picklers, a search for runs of five equal lines found only one function of five lines, and a search for unused names found none.
A smaller core needs fewer mechanisms, which changes behavior.

### Under 22,000 lines, by moves alone

A second search found nothing to delete. Vulture reported only callbacks, stored fields and functions that are looked up by name. The longest repeat has ten lines, and is in the earlier picklers.
The mechanism that the new refusals replaced, `finalization/deletion_guard.py`, must stay: unfinished runs and stored results of 0.5.0 use it.

The import graph showed modules that no serializer imports and that serialize nothing. They moved to the package that they serve:

| Modules | New package | Lines |
|---|---|---|
| The keys of calls, and their differences | `graph/identity/` | 561 |
| The check of configuration calls, and the monitor of setup values | `graph/` | 537 |
| The activation of a context, with the working directory and `sys.path` | `executor/context/` | 410 |

`serialization/` now has 21,614 lines without adapters. **That meets the goal's number, but the product is no smaller.**
`restricted/` and most of `arguments/` also serve only one side. They stayed, since they are picklers and unpicklers.

**Mistake.** `user_code.py` skips the frames of its own package when it looks for a caller, and the wrappers of the working directory had left that package.
`os.path.abspath` then gave a wrong path on a worker without the client's directory. A test of the context failed before the move was merged. That function now names both packages.

Thirteen parts, among them `pickling`, `task_state` and `arguments`, import each other, although their modules have no cycle. The import contract orders only `pickle_digests`, `restricted` and `release_0_4` above them.

## Cost

The machine was shared, and equal runs differed by up to a factor of two. Old and new alternated. The new code also had the features that were added meanwhile.

| Measure | Before | After |
|---|---|---|
| CPU time of `import caravel`, least of 20, ms | 13.4 | 13.2 |
| The same with `caravel.task`, and with `connect` too | 119, 168 | 125, 184 |
| A repeated `bind` of an integer, a dict, an array and a frame, least of 7 processes, µs | 10.4, 38.1, 120, 868 | 10.7, 39.5, 119, 887 |
| `graph_building`, plain, 6,000 binds, ms | 55, 74, 108 | 102, 83, 63 |
| The same with a list of paths | 121, 140, 110 | 150, 149, 159 |
| Function calls of that workload, for 200 binds | 69,331 | 66,269 |
| `serialization`, the sum of all dumps, ms | 5,159, 4,915, 4,404 | 5,082, 3,884, 4,687 |
| `throughput`, the machine's CPU time for a task, µs | 453, 425, 319 | 402, 408, 401 |

The list of paths was slower in all three runs, with fewer calls; see [below](#the-list-of-paths-and-the-imports). A plain `bind` has two more calls, both from a change of the state comparison and none from adapters.

`interface.py` takes 2.2 ms to import. With `msgspec.Struct` and unevaluated annotations it took 1.9 to 2.3 ms, so that was reverted.
A generator-based context manager around the loads of `run_sequential` seemed to cost 20 µs for each task, and is now skipped without PyTorch.

### The list of paths and the imports

On the shared machine, one commit took 96 to 208 ms of CPU time for the same list of paths. So alternating runs cannot resolve a tenth. Two methods can:

- Count instructions with `valgrind --tool=cachegrind --cache-sim=no`. For the list, take the difference of four builds and one, with a second thread.
- Start the old and the new code at once on one core, so that both meet the same load, and compare their CPU times.

| Against a6ee711a | Old | New | After the changes below |
|---|---|---|---|
| List of paths, million instructions | 536.7 | 537.2 | Unchanged code |
| The same, ratio of CPU times: median and range of 14 pairs | | 1.036 (1.025-1.052) | |
| Imports up to `caravel.connect`, million instructions | 599 | 632 | 604 |
| The same, ratio of CPU times, 24 pairs | | | 1.023 (0.999-1.049) |

**The list of paths** is 3.6% slower, not a quarter. Eight alternating runs of the benchmark itself gave medians of 150 and 163 ms. Its only new call for each `bind` is one level in `Comparison.is_current`.
The rest may be cache misses; the VM has no hardware counters to tell. It was left as it is.
A wrong guess was that one of the three serializations of the list is needless. The second finds that the list repeats, and the third that no other thread changed it meanwhile.

**The imports** had no single cause: 24 more modules and 27 more classes, from adapters, subpackages and new features. These changes offset most of that:

| Change | Million instructions |
|---|---|
| The garbage collector pauses during the imports | -9 |
| Four dataclasses are structs, and two patterns for earlier releases' runs are compiled on demand. Not measured apart, and the moves above are included. | -19 |

Importing `json` on demand gained nothing, since the client's results need it too.

## Checks at import

The check of CPython's layouts reads fields inside objects whose content it knows, and follows no pointer. It passes on 3.11, 3.12, 3.13 and 3.14, and refuses the free-threaded 3.14.
It does not cover the tables that a dict or a set points to, NumPy's arrays, or the structures of SQLite, OpenSSL and Psycopg that their adapters read.
