# Why a task ran again

**Problem.** `reuse=` compared one digest per task. When it differed, nothing said why, and four unchanged programs ran again in full.

## Where the difference is found

| Option | Cost |
|---|---|
| Store a digest per global with every function | Every bind pays, also in runs that nobody reuses. |
| Compare when the user asks | The earlier run may be deleted by then. |
| Compare in `submit`, and store the reasons in the run's header (chosen) | Only for runs with `reuse=`. No transition of the state machine changes. |

A submission of 6,000 tasks that all differ in an argument took 0.40 s of client CPU in all, and `explain_reuse` 0.06 s.

One pickle holds a function and all its globals, so the first differing instruction says little: it may be inside an array of a helper's helper.
The instructions are therefore interpreted as a graph, without running code, and cut at each global. The graph only names a difference. The
decision to reuse still rests on the digest of all instructions, so a flaw in the graph cannot give a wrong result.

## What differed between equal programs

| Program | Cause | Fix |
|---|---|---|
| A global instance | The list of instances was pickled as a dict view, with the dict's keys, which were addresses. | Pickle a list. |
| A Numba function | A random ID in its nested pickle | The digest omits it. Our own reduction would lose Numba's cache of compiled functions across loads. |
| A Pydantic class | Its schema names it with its address. | The pickler omits that. |
| A boto3 client | Its user agent lists features in set order. | Not sent |
| A package installed after the workers started | The new run's version was unpinned, and so unequal. | It is pinned to the earlier run's build, if the client has that. |
| One more import | The set of imports, the new library's options, and its warning filters | Imports and default options do not count. |

Rejected for the last row: counting only the options of packages that a task names. `DataArray.plot` reads `rcParams` without naming Matplotlib,
so that would reuse a stale figure. Each library needs a check for its defaults instead. JAX keeps none, so its first import still counts.

Still different: an argument that is a set of objects, whose order follows the hash seed, and a Numba function whose lines have moved.
