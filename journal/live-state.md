# Shipping live state

## Problem

0.2.1 ran a module's top level again on workers, and 1,100 lines of scanners guessed which values the
client had changed. Of 63 small programs with ordinary configuration code, 38 silently differed from the
direct call. The contract is now that `f.bind(x)` yields what `f(x)` would have returned on that line.

## Options

Two mechanisms were candidates. `experiments/live-state/` has a prototype of each, which makes every call
in a new process with the client's directory and variables. The programs are those of
`tests/programs/configuration.txt`. Each combines several patterns and stops at its first difference.
They were written with the chosen design in mind, and three expect its refusals.

| Mechanism | Programs that pass | Typical failures |
|---|---|---|
| 0.2.1 (its environment lacked SQLAlchemy, which one program needs) | 6 of 31 | |
| Modules by value; import only those that do not pickle | 11 of 30 | Accessors, SQLAlchemy, `Pool.map`, registries, cached singletons |
| Import, then assign each global that pickles | 8 of 31 | Class attributes, closures, edited files, top levels that fail on workers |
| Import, then assign all reachable functions, attributes and globals by value. Chosen. | 31 of 31 | |

Neither small mechanism passes, so the choice is their union. Only a top level can repeat an effect on an
installed package or define a framework's class, and nothing tells which top levels do. So it always runs.
Only values carry closures, defaults and unedited code. The prototypes were run after the design, to check it.

A second set of 33 programs, with Dynaconf, OmegaConf, Numba, boto3, cachetools and unusual idioms, was written
after the first passed. At first 16 passed, and 25 do now. Of the other eight, five raise errors: injected
builtins, a module made in memory, a `MagicMock`, rows added to an in-memory database, and a YAML constructor
that the script registers. Three differ silently: `math.tau = 7`, a top level that appends to a file, and the
`repr` of a rasterio `CRS`, which its own pickle changes.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| Whole modules or reachable names | Names in bytecode; a whole module if it is used as a value or through `globals()` | A whole project would be compared at each `bind`, and would ship unrelated data. The scan selects names only; every value is live. |
| Where the state is stored | In the function blob. The environment has only sources and context. | An executor serves one environment, so a sweep would otherwise fork once per value. |
| Merge or replace | Replace, with an undo log | One pickle keeps aliases. `run_sequential` uses the same code. |
| A top level that fails on a worker | Each statement has its own `try` | The client's values replace its results anyway. A failed call into an installed package is an error. |
| `rmtree(OUTPUT)` at a top level | An audit hook stops it | Each new executor would delete the outputs of earlier tasks. |
| A task's writes to modules | Undone before the next task | Results depended on placement. The price: `global MODEL` loads for each task. |
| Connections | The worker's own, if its path, URL and public settings are equal | Refusing all would break working programs, and trusting all would hide a replaced database. |
| Code inside a result | A node inherits the classes and uncalled functions of its inputs | A consumer calls `tile.scale()` without naming the class. |
| Large arrays | Literals of the task, mapped copy-on-write | 1,000 states with one 30 MB array upload 34 MB. |
| Class tokens | A digest of the layout and bytecode | Equal programs give equal blob IDs in different processes. |

## Wrong guesses

- Adding the client's `sys.path` on workers seemed a free fallback. It would import an unshipped module with
  default values, silently. The entries now serve only spawned children.
- Searching for local modules at each capture seemed cheap. It took about 20 ms per state on a loaded machine,
  until import closures were cached.
- A decorator's wrapper may pickle as its name, as that of cachetools does, which dropped its cache.
- A file's time cannot decide whether a class needs a fallback definition: the bytes would then differ between
  processes. The class is compared with its source instead.
- `marshal` version 2 is reproducible but cannot store the slice constants of Python 3.14.
- Dask groups keys by their cloudpickle, in which a script's class has a random ID. Executors register a
  tokenizer for those classes.
