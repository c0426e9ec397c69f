# Review of the documented caveats

A caveat that describes a wrong result, a loss or a leak under default settings is a fault. This review followed
[the check against direct calls](direct-call-check.md), and used its runner.

## Method

`experiments/direct-call-check/ordinary_programs.txt` has 50 model-written programs with ordinary configuration code.
They were written after reading the code and before any fix. The second cluster ran in a mount namespace that hides the
client's working, home and temporary directories, as for a laptop. No earlier check had done that.

| Programs (equal, error, silently different) | Shared files, first pass | After | Hidden files, first pass | After |
|---|---|---|---|---|
| The 50 ordinary ones | 49, 0, 1 | 49, 1, 0 | 42, 4, 4 | 45, 5, 0 |
| The 182 earlier ones | 170, 5, 7 (earlier check) | 173, 7, 2 | 141, 30, 11 | 146, 33, 3 |

So the first pass missed the goal of no silent difference, and with hidden files also that of nine in ten. Four of the five
remaining errors read a file of the client inside a task. The fifth relies on the client's seed.

## Decisions

| Fault | Options | Choice |
|---|---|---|
| A repeated top level erased a file through native code | Landlock and seccomp cannot be undone. A restricted thread would own the module's SQLite connections. A trial in a fork would repeat all other effects once more. None was built. | The trace function also stops writers by name, and lines that call native code with a write mode. It is a heuristic. |
| `exists`, `glob`, `configparser`, `dotenv` and Zarr took the client's files as absent | Sending the project's files would upload `.env` unasked. Sending their names would change the context with each new file. | Refuse paths in the client's missing directories. A library's probe is exempt if its own code has the file name. |
| A Zarr store on the client's disk read as zeros, or was scattered over workers | An error on load would break a loaded dataset, which still holds its store. | An error on first use |
| The client's seed was ignored | One state for all tasks repeats their numbers. The state at each bind gives overlapping streams. Derived seeds differ from the direct call, and defeat `reuse`. | Refuse the draw, with the check for shared generators |
| Numba kept, in each executor, the first value of a global that it saw | The client's compiled value cannot be read. | Refuse a change between binds |
| A library wrote `~/map.tif` to the worker's home | An empty home per user would lose the operator's `~/.aws`, and rebuild each cache. | Only names that start with a dot stay there |
| Plugins that only a task imports were missing or an empty list | | Subpackages travel, and a package without data files is written too |
| `memory://` files, a dataframe's attributes, `patch(numpy)`, one object in two arguments | | They travel |

## Caveats that stay

- Inherent: functions and top levels execute more than once; `reuse` sees no files; a path outside the client's directories
  means the worker's file; tasks share the worker's account, including `~/.cache`.
- By design: inherited variables that only a library reads stay private, because they include credentials.
- Not observable: library state outside the tables, a library's own draw after the client's seed, a Numba global that changes
  before the first bind, and writes through a view or through a part that two arguments share.
- An error without a remedy: with hidden files, `spawn` and joblib's processes cannot import local modules.

## Transfers between workers

`transport/noise.py` agrees with sections 5 and 9 of the Noise specification, by reading. In a throwaway test on socket pairs,
bodies at the message boundaries survived random fragmentation. A flipped bit in each of 97 bytes, a repeated frame, a reflected
handshake, a zero public key, and another key or prologue delivered no forged byte.
