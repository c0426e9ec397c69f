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

Only the last was built. `FunctionCapture.indexed_capture` pickles the state again, and lists each mutable object that the pickler visits. It knows no types.
An argument's large collection is pickled in place if its rows are the state's. An object that cannot be copied without its hooks shows only its type in previews.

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
| **A new slice of 200 of those rows** | 1,926, 1,504 | **14,248, 11,039** |
| An unchanged Arrow table of 20 columns | 45, 44 | 2,440, 2,040; then 56, once its addresses were kept |

## What stays silent

- Memory that another library's object shares, such as a tensor's, and that of two dataframes before pandas 3.
- An argument with a random generator is not linked, since every task would then hold the global's generator. Nor are the items of an iterator in `map`, which may change the globals.
- An array and a buffer on its memory within one output. A mark would change the output's bytes.

The paths remain beside the index, because a sweep's states share their large collections only with paths. So this added code, where the goal was to remove some.
