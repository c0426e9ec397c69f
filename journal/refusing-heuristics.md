# Guards that refuse instead of guessing

## Problem

Up to 0.5.0 the contract was "`f.bind(x)` yields what `f(x)` would have returned". Every observable difference was then a bug, and each repair brought new ones:
`serialization/` grew from 13,600 to 24,700 lines in a release of fixes. The contract is now the five rules of `docs/code-and-values.md`. A violation of those is a bug. For
another difference there is an adapter or a refusal with its remedy, and no repair in the core.

A heuristic that refuses is safe when it errs. Three heuristics permitted, and each had open bugs that lose data or give wrong values.

## Finalizers

0.5.0 let a copy's `__del__` run under an audit hook, which refused deletions unless the bytecode suggested that it also writes. [N208](bugs/N208-copy-finalizer-deletes-files.md) shows that no rule
in the executor is right for all programs. Now the object is refused unless its class has `__caravel_copyable__ = True`.

| Declaration | Outcome |
|---|---|
| A registry and a function | The registry would have to reach executors and their outputs. |
| An own `__reduce__` or `__getstate__` | Another guess: such a class of the tests deletes its directory. Libraries keep this exemption. |
| **A class attribute** | Chosen. It travels with a class that is sent, and as an assignment for a library's class. |

`weakref.finalize` on a returned object is detached only if its callback is one of nine standard deletion functions, by identity.

New refusals:

- `tests/programs` and the docs' examples: none.
- The 11 regression scripts about this guard, and its integration tests. They now submit as 0.5.0 did.
- 40 imported libraries have 12,079 classes, of which 83 have such a `__del__`. By reading, nearly all hold a handle, and three are harmless
  and picklable, and are listed with `tqdm`, which was not installed: `pyparsing.Forward`, `opt_einsum.RandomOptimizer` and fsspec's `TqdmCallback`. PyTorch was not surveyed.

That survey assumed that a handle is unpicklable anyway. But a global's open file is rebuilt, so a trial of 22 library objects on both releases found ten kinds that had worked.
Seven are now accepted, most by a condition on the instance, such as `mode == "r"`. The copy of a `NamedTemporaryFile` gets `delete=False`.
A shelf, NumPy's `DataSource` and Matplotlib's file movie writers stay refused, since their finalizers write or delete files.

The estimate was 260 lines fewer. It is 120 more: removing the guard would let an unfinished run of 0.5.0 delete files that it protects today, and would change its
outputs' bytes. So it stays, frozen, in `deletion_guard.py`.

## Generators across runs

Seeding a generator to the state that an earlier run sent leaves no trace. 0.5.0 searched the callers' bytecode for a method named `seed`, and any such name turned the check
off (N553). Now the equal state alone counts as sharing, which removes 190 lines. A sweep with another seed for each run still works, and so does a new generator.

New refusals: two regression scripts and two tests, which existed for that search. No program of `tests/programs` or the docs seeds a generator again.

## Items of Dask generators

In one process, a reader that takes one item at a time sees it at its yield, and one that builds a list sees its last state. If those differ, no choice is right for both.

| Option | Outcome |
|---|---|
| Pickle each item at its yield | Not built. Items that share a table, or linked records, take quadratic time, as in N287 and N276. |
| Refuse every change, and remove the copies | Not built. It breaks the documented reader that refills one buffer. |
| **Keep those copies, and refuse any change that they do not cover** | Chosen. It records each reachable object once, and compares it at the end. It adds 100 lines. |

New refusals: three regression scripts, in which a record is completed or updated after its yield. A reader that builds a list got the right result from those. A producer that only reads
an item after its yield is refused if that fills a cache in the item's attributes. That included `repr(frame)`, `.rio.bounds()` and `.sel`, so the check now omits the caches of pandas and xarray.

CPU time of `materialize_iterators` for each item, in µs. Each figure is the least of three passes, and the two versions ran alternately on a busy machine.

| Item | 0.5.0 | With the check |
|---|---|---|
| A tuple of two scalars | 7.8, 8.5 | 11.7, 10.6 |
| A dict of three | 11.7, 10.5 | 16.5, 15.6 |
| A dataclass with a list | 5.9, 4.6 | 14.8, 13.6 |
| An array of 64 bytes | 10.9, 8.3 | 15.4, 11.6 |
| An array of 8 MiB | 3,300, 2,700 | 5,500, 6,000 |
| A dataframe of 1,000 rows | 2.0, 1.0 | 217, 263 |

Comparing a dataframe's arrays and labels instead of its pickle then took it from 245-408 to 86-129 µs. A first version pickled small arrays, and took 67 µs. Only an iterator that leaves its task pays these costs.

It still permits one case: an object that many items share, and that ends in its first state. Only containers of up to 256 members are compared at each yield, since the others would take quadratic time.
