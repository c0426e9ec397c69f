# Shipping modules and classes

## Problem

Two users each have a `utils.py`. Hundreds of code versions pass through each executor, and most
tasks are the first of their run there, so isolation has to cost far less than the 1 ms of CPU that
a task may use. Timings are from a loaded 32-core machine and are rough.

## Modules

| Option | Outcome |
|---|---|
| A new executor for each code version | Not built: a fork with GDAL loaded takes about 4 ms |
| cloudpickle's `register_pickle_by_value` | Not built: an `import` inside a function still fails, and module-level locks must pickle |
| Write the files and change `sys.path` | Not built: disk writes and compilation on every worker |
| Swap `sys.modules` entries and an in-memory finder of bytecode | Chosen: 33 µs to load a one-function module, 2.6 µs to switch between loaded versions |

The client ships the modules reachable from the run's pickles, found by scanning bytecode for
imports. Shipping all imported local modules would miss lazy imports, and change the blob whenever
the client imports something unrelated; it is used only when code calls `import_module`. The scan is
cached and validated with `stat`. A file changed in the last 20 ms is never cached, because two
edits in one kernel tick have equal timestamps. Compiling 29 tasks takes 1.9 ms at first and 0.22 ms
from the cache.

## Classes of scripts and notebooks

cloudpickle's source shows three problems. It embeds the definition in every pickle, so every
argument and output would carry it. The definition includes state of the process (`__slotnames__`,
the imported submodules), so a recomputed output could differ. And each load overwrites the class
with the same tracking ID, so a second run with a changed global would change the first run's methods.

So a run carries all its classes once, in its environment, and everything else carries tokens. One
pickle per class would split classes that refer to each other into separate copies. The definitions
are also in the run's metadata, so another process can read the result.

## Literals

Arguments are pickled one by one and cached by identity. Large parts are split out and stored once
by content, and medium ones share 256 KiB blobs. Storing by content has a hazard: two equal arrays
of one task would map the same private bytes, so the second is copied. Nodes are found by the
pickler's `persistent_id`, which needs no second walk and works in any container. Compiling 6,001
tasks took 25 to 38 ms with scalar arguments, 32 ms with a tuple each, 75 ms with a dataclass each
and 48 ms as a keyed graph; 60,001 took 322 ms.

## Bug found

A one-task run with a dataclass hung in an integration test. `limits.py` defined
`MAX_CODE_CACHE_SIZE` twice: an entry count of 4,096 replaced the worker's limit in bytes. A test now
rejects duplicate names.
