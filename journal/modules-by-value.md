# Local modules by value

## Problem

In 0.3.0 each executor ran the top level of the client's local modules again ([live-state](live-state.md)), and guards
skipped the effects on a list. An effect that was not listed repeated. A module that reset its results table on import left
4 of 104 rows, although no task used that module. Other programs cleared a directory, overwrote a Zarr group or hung on a lock file.

## Options

| Option | Result |
|---|---|
| More guards | Not built. An SQL statement or a child process is opaque, so the list cannot be complete. |
| Run only definitions | Not built. A class body or a default argument can drop the table too, and needs assigned globals. |
| Send every module like a script, into an empty module. Run code only in `caravel.setup`. Chosen. | No program loses data. 17 of 17 module programs, and 14 of 14 with Dask or several users, give the direct call's result. |

live-state had rejected this design, which passed 11 of 30 programs then. That prototype used plain cloudpickle. The scripts' path
has since gained class tokens, accessors and caches, and with it the first attempt passed 270 of 283 related tests.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| A class in an output | Its name and its token. A reader prefers its imported module, then the run's copy. | The name survives an edit. The copy spares a reader the top level. Definitions load on first use, so a plain result needs none. |
| An import inside a task | `bind` makes it if no path to a `return` avoids it, and no assignment precedes it | A direct call would run that top level too, and would see the same state. |
| Any other import | `SerializationError` from the loader, for each function separately | `except ImportError` would turn an `ImportError` into a wrong answer. So would an empty module and `getattr` with a default. |
| When a setup function is captured | Before its call | `if CONNECTION is None` must be true in the executor. |
| Which values stay the executor's | The globals that the call rebinds, and unpicklable objects that it stores in one | Keeping the whole container would hide the client's later `state.scale = 10`. |
| A module that a setup function imports | Its classes by name, and the client's values on top | Treating it as installed would lose `settings.OFFSET = 5`. |
| A run of an earlier release | Its top level runs, with each call checked against a list of pure ones | It has no class definitions. Refusing every call would refuse `@caravel.task` and `@dataclass`. |

## What went wrong

Two sets of new programs, 45 and 39, were compared with the direct call. At first 22 and 13 failed.

- **Objects that pickle by name** had relied on the import: `ParamSpec`, `toolz.curry`, singletons with a string `__reduce__`.
- **Globals that only text names** were missing: annotations, formulas, `pandas.eval`, classes in pickled files.
- **Load order.** A method's globals could hold an instance of its own class, which then loaded before the class was complete.
  Those globals now wait for the class. A global was also assigned where the scan first met it, which could be after a
  `__setstate__` that needed it. It is now assigned where the pickler first needs it.
- **Depth.** Loading globals with each function overflows the stack in a chain of 600 functions. A second attempt defers them.
  That overflowed too, because the rounds were nested; they now come from an iterator.
- **`reuse=`** broke for pydantic and attrs classes, whose definitions hold an address and a randomized hash.

Of the 45, 0.3.0 passes 38 and this design 37. Five are refused with a remedy: `msgspec` structs and codecs, `ctypes` structures,
`jitclass` and `frompyfunc`. Three raise other errors. In the second set, `"name" in sys.modules` still differs in silence.

## Cost

Ranges of three alternating runs on a 4-core VM, with `benchmarks.graph_building` and `experiments/modules-by-value/measure_loading.py`:

| Milliseconds | 0.3.0 | By value, first version (one run) | By value |
|---|---|---|---|
| A new executor's first function | 10.6 to 11.8 | 8.3 | 8.1 to 9.1 |
| A later function | 0.55 to 0.60 | 0.51 | 0.46 to 0.55 |
| Build and submit 30 tasks with a settings module | 3.2 to 5.6 | 5.4 | 3.4 to 4.7 |
| The same, 6,000 tasks | 113 to 141 | 114 | 103 to 119 |
| With a 30 MB global, 6,000 tasks | 130 to 165 | 153 | 135 to 148 |
| 1,000 binds that each change a global | 1,451 to 2,184 | 2,395 | 2,433 to 2,572 |

The last column caches the class definitions for readers, which were 65% of compiling 30 tasks in a profile. It also has shorter
paths in the pickler. Those cut a sweep's function calls by 18%, and gained no time that this VM's noise lets one see.

A sweep is slower, because each capture now pickles the classes too. Storing scalar globals beside the pickle would avoid
that, but only for sweeps of a plain global, and it needs a second format for `reuse=` to compare. It was not built.

## Size

We expected `serialization/` to lose over a thousand lines. It lost its import cycle, and grew from 9,000 lines to 11,687.
Eight files with 846 lines went, 347 of those from `executor/`: the guards of top levels, the merging of their values, the hashing of modules
and the scan for draws. But a top level had also done work that now needs code:

| Part | Net added lines |
|---|---|
| The table of resources, which the import used to reopen | 689 |
| Context: the check of configuration calls, options and variables | 691 |
| Definitions by value and setup values, in `task_state/` | 437 |
| Seeds, views of arrays, annotations and readers' classes | 765 |

## Remaining differences

A third set of programs found two refusals or wrong answers that are now fixed: `joblib.load` after an import in the task's
body lacked the user's classes, and `f"{node}.tif"` gave every task one path. [shared-arguments](shared-arguments.md) fixed
most of the others, and lists what is left.
