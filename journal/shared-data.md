# Data that a task reaches in two ways

After [three passes](caveat-review.md), the docs still listed seven kinds of shared data that became separate copies without an error.
An independent, model-written matrix of 162 programs had 37 silent differences from the direct call. **It now has none.** Its other 18 refusals, for views in two arguments, are unchanged.

## Objects

An argument refers to an object of the function's state by a path of names, keys and indices. Each pass had added a type through which a path may lead.
The 37 were objects without a path: in a slot, a deque, a partial, a default value or a class.

| Option | Why not |
|---|---|
| More kinds of steps in a path | One rule per type again, and none for a library's object with its own pickle |
| One pickle of the state and the arguments | A copy of the state per task, and arguments can hold nodes |
| The pickle's memo indices | Sets and large collections are pickled through substitutes, which the memo has instead. Executors would keep every temporary object. |
| An index of all objects in every state | Every function's pickle and load would grow |
| **That index, only once a shared object lacks a path** | |

The third exists as an unfinished draft for 24dd90e, `experiments/shared-data/memo-indices.patch`, with two failing tests and no timings. It also has the second set of programs below.

`FunctionCapture.indexed_capture` pickles the state again, and lists each mutable object that the pickler visits. It knows no types.
An argument's large collection loads as usual, and then has the state's rows put in. An object that cannot be copied without its hooks shows only its type in previews.

The independent check found five faults in the first two versions. All are tests now.

- It pickled such a large collection into every call: 40 calls took 20.9 s and 21 MB instead of 0.27 s and 0.3 MB. They now take 0.3 s and 0.7 MB.
- A row with an array, from a large global, made `bind` raise `KeyError`.
- An argument that was a global's `__getstate__` result was linked to the dict that `__setstate__` had consumed.
- Rows were found by their keys, which failed for a NaN. They now have indices.
- Of two overlapping large selections of a global's rows, one stayed partly unlinked.

## Memory

An array cannot stay a view of an Arrow array or a `bytearray`, and a `bytearray` cannot be made read-only. Nor can one column of a dataframe's block.
So `bind` finds such overlaps by their addresses, and the executor compares each writable side's digest before and after the call. A change fails the task.
This replaces the read-only arrays beside buffer arguments. A refusal at `bind` would be simpler, but most such tasks only read.

The error comes after the function, so its side effects may have used the stale copy.

## Cost

CPU µs per `bind`: the minimum of four loops, in two alternating processes on a busy machine. So only large differences count. The function reads a global dataclass and array, or 3,000 rows.

| Argument | Before | After |
|---|---|---|
| A scalar | 31, 19 | 28, 35 |
| A new dict | 40, 37 | 57, 45 |
| An unchanged array; dataframe | 68, 39; 56, 31 | 56, 39; 58, 33 |
| One row of the global | 998, 947 | 966, 800 |
| **A new slice of 200 of those rows** | 1,926, 1,504 | **14,248, 11,039; then 4,040,** with rows put in after the load |
| An unchanged Arrow table of 20 columns | 45, 44 | 2,440, 2,040; then 56, once its addresses were kept |

## What stays silent

A second set of model-written programs, made without seeing this code, found the first three and the last.

- Memory that two dataframes share without copy-on-write. The same holds for another library's object, such as a tensor.
- An object that a `__getstate__` copies.
- An object inside a large collection of named tuples. Arrays of objects and frozen dataclasses are not searched either.
- A global's objects in an argument with a random generator, since every task would then hold the global's generator.
- An array and a buffer on its memory within one output. A mark would change the output's bytes.

The paths remain beside the index, because a sweep's states share their large collections only with paths. So this added code, where the goal was to remove some.
