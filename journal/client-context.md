# The client's context

## Problem

In 0.2.1 a task ran in the worker's directory, time zone and environment, with default library options and
whichever package versions that worker had. Of 38 small programs that computed something other than their direct
call, 9 did so for this reason alone, and none raised an error. One run of 40 equal tasks returned both 2.0 and 4.0 on
workers with pandas 2.2 and 3.1.

The options below were compared by reasoning about programs. Only the chosen ones were built.

## Which variables travel

| Option | Why not |
|---|---|
| All | Every run would store every token of the analyst's shell. |
| Those that the client assigned or read while it ran | Misses `SCALE=5 python main.py` when only the task reads `SCALE`, which is the usual program. Test programs hide this, because they make the direct call first. |
| Those named in the shipped code | Misses `load_dotenv()` and computed names. |
| The union of the last two, and an error for the rest (chosen) | |

A missed name costs an error and never a default: the record holds each private name, and the
executor's `os.environ` raises when user code asks for one. Libraries must not get that error, since `tempfile`
asks for `TMPDIR` and `subprocess` for `PATH`, so the check looks at the calling frame.

- Assignments can precede `import caravel`. They are found by comparison with the environment at process start.
- `os.environ.copy()` looks up every name, so one `subprocess` call would have shipped everything. A lookup whose key
  is the very string object that an iteration produced does not count.
- rasterio copies `AWS_*` variables into its `Env`, which would have leaked them as library options.
- `from os import environ` makes the whole environment a global of the function. It now pickles by reference.

A task's copy of `os.environ` first had the worker's variables, so `dict(os.environ).get(name)` silently differed from the
direct call. Refusing every copy would break `env={**os.environ, ...}`, and accepting a copy only if the task later starts a
process would miss a task that does both. Now a copy has the client's names, which replaced their checksums in the record,
with an object that raises in place of each private value. `Popen` and `os.exec*` turn such a copy back into the worker's environment.

## Which modules are imported

All of `sys.modules` would add IPython, the debugger or pytest to every executor, and each lazy import inside
a library would change the context and so start new executors. The record instead follows imports from the script through
local modules. Globals alone miss `import hvplot.xarray`, which binds only `hvplot`, so import statements supply
candidates, and `sys.modules` decides.

## A missing working directory

Refusing the run would refuse every laptop. Staying in the worker's directory lets `glob` return nothing and puts
files where nobody looks. A deleted directory breaks `os.getcwd`, which libraries call on import. The executor
enters a directory of `/proc`, and refuses the relative paths of user code. A library's probes for its own optional files
must still find nothing, so only its listings are refused. fsspec makes a pattern absolute and gives up after one `stat`, before it
lists anything, so any access to that directory below a function named like `glob` or `walk` counts as a listing.

## Repeated top levels

The first design kept what a shipped module's top level did to variables and options, as 0.2.1 does. That is wrong when the
script changes the value again after the import. The context already holds the final state, so it wins.

## A context that grows

Each new function can name further variables and modules, so a first graph got one context, and one executor, per function.
When a capture differs from the previous one only by such additions, and the process environment is unchanged, submission
gives the earlier binds the later context. Comparing the two records alone would be wrong: a private variable may have
changed between them.

## Cost

Every `bind` compares the live state with that of the previous capture. Wrapping each library's setters would be free when
nothing changes, but misses `from numpy import seterr` and direct writes to a dict. Time of an unchanged
`capture_context()` on an idle 32-core machine, in six runs, before NumPy and scikit-learn got faster probes:

| Loaded | µs |
|---|---|
| The standard library | 4.9 to 5.5 |
| And NumPy | 8.2 to 8.3 |
| And pandas, xarray, Dask, rasterio, scikit-learn | 16.2 to 17.3 |

On a loaded machine, reading NumPy's two context variables instead of its three getters cut its part from 5.6 to 0.7 µs, and
comparing Matplotlib's values as a list cut 13.2 to 4.7 µs. With the whole stack loaded, 6,000 binds still spend
most of 100 ms here. Each task pays a similar comparison, which replaces the patched setters of 0.2.1.

## Package versions

A check of major and minor versions on each worker would still mix 2.2.1 with 2.2.3 in one run, and `submit` could not
report anything. So workers register their versions, and the leader pins the run. It takes the most common matching set rather
than the client's exact one, so that one upgraded worker does not receive a whole run. Checking all indirect dependencies would
refuse most laptops over certifi or tzdata, whose minor version is a month or a counter.
