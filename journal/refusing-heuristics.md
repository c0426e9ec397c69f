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

The estimate was 260 lines fewer. It is 120 more: removing the guard would let an unfinished run of 0.5.0 delete files that it protects today, and would change its
outputs' bytes. So it stays, frozen, in `deletion_guard.py`.
