# Objects that arguments share

## Problem

Each argument is pickled by itself, so that thousands of calls can share one copy of a model. An object in two arguments
therefore became two objects, with no error. `train.bind(model, optimizer)` returned the untrained model, and
`f.bind(rows, rows[7])` wrote to a row that `rows` did not have. Three other differences from the direct call were silent too:
a dataframe beside the array that it wraps, `str(node)` in a path, and state such as `scipy.special.seterr`.

## Options

None of the rejected options was built.

| Case | Chosen | Rejected |
|---|---|---|
| An object in two arguments | The pickler records the `id` of each object. If two arguments have a mutable one in common, they are pickled again as one tuple. | One pickle for every call: it copies a model for each task. A refusal after a write: `is` stays wrong, and a write to an unshared part fails too. Paths for all objects: a library's `__getstate__` hides them, as PyTorch's optimizers do. |
| A row of a large table | The table stays a part that is uploaded once. The row is its path in the table. | The joint pickle alone: one copy of the table for each row. |
| An argument that is a global | Its path in the globals. The copy stays, for error messages and idempotency keys. | Paths for objects nested in the argument too: it needs a second pickle of a common kind of call. |
| A dataframe and its array, as arguments | Both are read-only. | Views: whether a write through the frame reaches the array depends on other frames, which pandas tracks and its pickle omits. |
| The same in an output or in globals | Views, if exactly one array of pandas overlaps | Read-only: it would reach the client's results. |
| `str(node)` | It ends in "not computed yet>". Once a process has made such a text, `submit` searches the plan for it. | Raising `TypeError` breaks `print(node)`. A NUL in the text: C libraries would cut the path there. |
| `scipy.special.seterr`, `zoneinfo.reset_tzpath`, file backends of Matplotlib | Listed options | |

## Cost

Thousands of instructions per `bind`, counted by Cachegrind as the difference of 1,200 and 200 binds, on Python 3.11:

| Arguments | Before | First version | Final |
|---|---|---|---|
| Scalars | 55.6 | 55.6 | 55.6 |
| A new dict | 117 | 128 | 121 |
| An unchanged dict | 88.6 | 95.0 | 91.5 |
| A new dataclass and an unchanged dict | 274 | 320 | 289 |
| A new dict with an unchanged list of 1,000 dicts | 1,310 | 1,347 | 1,341 |
| A new dataclass that holds a list of the other argument | 276 | 632 | 596 |

The final version tests two groups with one `isdisjoint`, and its pickler skips two calls for each small container. Only calls that
share an object pay for a second pickle, and not if all those arguments are unchanged. Two variables of one xarray dataset are such
a call. With `scipy.special` imported, each `bind` also reads its options, in 0.5 µs.

Wrong guess: we took the type of an object for enough to tell that it is immutable. Any two NumPy generators then seemed to share a
Cython function, and their joint pickle made the check for shared generators refuse the task's own.

## Remaining differences

- A list or dict that only a closure holds is a separate copy. [A later review](caveat-review.md#second-review) linked those of globals.
- So is an Arrow array or a `bytearray` that shares memory with a NumPy array.
- A dataframe argument is copied apart from a global array that it wraps. In an output, so are two frames over one array.
- `str(node)` is not found after the text was cut or hashed.
- Package state that is neither listed nor named like a configuration call is the contract's exception.
