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

## Second review

For 0.4.0, every page but performance.md was read again. Caveats that suggest a silent difference from the direct call became
model-written programs. The fixed ones are now in `tests/programs/`, and the others in `experiments/caveat-review/remaining_programs.txt`.

### Fixed

| Program | Got, expected | Choice | Rejected, and not built |
|---|---|---|---|
| `SETTINGS["scale"] = 10`, after a setup function assigned `SETTINGS` | 3, 30 | The client monitors each setup value. A changed one is sent like any global, but the connections among its members stay the executor's. | A refusal: a direct call that fills a memo would trigger it. Sending all picklable values: that uploads each model, and a process ID must stay the executor's. |
| The client inserts into a setup function's SQLite database in memory | 0 rows, 1 | Its count of changed rows is monitored. A changed database is refused, like any other in memory. | |
| 16 tasks draw from a setup function's `LatinHypercube` | 6 distinct values, 16 | The search for generators enters libraries' objects, so the draw is refused. | Counting `random.Random` there too: clients draw their retry jitter from one. |
| A task appends to `options["bands"]`, which is its global `BANDS` | 0, 1 | The argument is pickled again, with the container's path in the globals. | A refusal after a write: it cannot tell the shared part of the function's state from the rest. |
| `add.map(a=[1, 2], b=[3, 4])` | `[]` | `GraphError` | |

A read can change a library's object, as when pandas fills a cache. So a setup value counts as changed only if its pickle differs too.

CPU time per `bind` in µs, on a heavily loaded machine. The first row has no changed code, and shows the noise.

| Call | Before | After, two measurements |
|---|---|---|
| A scalar | 18 | 11, 19 |
| A new dict | 33 | 32, 22 |
| A new dict that holds a global's list | 21 | 83, 120 |
| An unchanged model of 2,000 objects that holds one | 724 | 895 (once) |
| A function that reads a setup value of 32 MB | 12 | 25, 18 |

Wrong guess: that a cache of the second pickles would suffice for the model. It took 85 ms per `bind`, because no node held the first
pickle any more, so the model never counted as unchanged. The cache's key now keeps that pickle alive.

### Reproduced, and left without an error

The [third pass](#third-pass) fixed several of these.

| Program | Got, expected | Why it stays |
|---|---|---|
| A task writes to a list that is both its argument and in its closure | 0, 1 | The object has no path from a global. One pickle for the function and its arguments would keep it, but copies the function's state for each task. |
| A task writes to an array, and reads a `bytearray`, an Arrow array or a dataframe argument on that memory | The old value | A loaded `bytearray` owns its memory, and cannot be read-only. The other two could be refused at the write, like two views. That was not built. |
| A Numba global changes after the client's first call, and before the first `bind` | 30, 3 | Numba has no public record of the compiled value. The task's result is that of the uncompiled function. |
| Eight tasks increment a file under a global `threading.Lock` | 3, 8 | No copy of a lock excludes another process. A refusal would also hit each lock that guards a cache. |

The fix for setup values adds one such case, which an independent check found. If two of them share a list and only one changes,
the task has the client's copy of the list in one, and the executor's in the other.

The same reason as for the closure holds for a library's object, and for containers in two arguments or in a large collection: an
argument's objects are linked all or none.

These were read, and not run:

- The client's change to any other connection of a setup function is not sent. Each use changes such an object, so only a rule for
  each type can tell a read from a write. Comparing settings would refuse a boto3 session once it has found SSO credentials.
- `httpx.Client` loses its own certificates. Python cannot read a private key back from an `SSLContext`.
- The passwords of a rebuilt connection are stored with the run, since the worker needs them.
- An installed file that is edited by hand keeps its recorded digest. Hashing every file at each submission would detect it.
- Unlisted package state, files under `reuse`, repeated side effects and the shared worker account are as in the first review.

### Claims about fairness

`experiments/caveat-review/measure_fairness.py`: Ada submits 128 tasks of 0.25 s to 8 slots. Bob starts equal work 0.5 s later.
Seconds, in three repetitions on a loaded machine:

| Bob submits | Ada's run | Bob's work |
|---|---|---|
| Nothing | 4.4, 4.3, 4.2 | |
| One run | 5.7, 6.1, 6.0 | 7.8, 7.9, 7.8 |
| One run with `priority=100` | 5.8, 5.5, 5.7 | 7.9, 7.9, 7.9 |
| 16 small runs at once | 5.1, 5.5, 6.5 | 7.9, 8.0, 8.0 |
| The same, three at a time | **8.5, 8.4, 8.5** | **5.0, 4.8, 5.2** |
| 80 small runs, three at a time | 10.4, 10.1, 10.3 | 24.5, 24.7, 24.7 |

The docs said that splitting work gains at most one second of the pool. **That was wrong:** Bob gained 3 s, because only submitted
runs count. It would take a record of each user's recent usage to prevent that. The docs now state the behavior. The claims that
`priority` gives no advantage, and that no run starves, hold here.

### Claims about cost

| Claim | Measurement | Change |
|---|---|---|
| An executor takes 10 or 15 ms, and a spawner saves 3 | [9.8 to 10.4 and 14.4 to 14.7; 6.6 to 7.0 and 11.2 to 11.7](executor-start.md) | It holds. The page gives only the ratio. |
| A changed global costs 2 to 4 ms, or 0.1 for a number | [2.0 to 2.3, and 0.13 to 0.20](short-task-cost.md) | About 2 and 0.2 |
| That is slower than in 0.3.0 | Equal in two of three alternating pairs | Removed from the changelog |
| A loss costs about 0.3 or 2.3 s beyond recomputation | [Medians; the maxima are 1.1 and 3.8 s](immediate-restores.md) | Called medians |
| Tasks stay put when leaders or CPUs are overloaded | [Fewer move, but overload still added a quarter](placement-under-overload.md) | Reworded |
| One run saves at most half again as fast as one link | None found | Removed |

## Third pass

Each model-written program below gave a wrong value before its fix. Their tests are in `tests/programs/`.

| Program | Choice | Rejected, and not built |
|---|---|---|
| A dataframe argument wraps a global array | Its block loads as a view of the task's array. If pandas would copy the block at a write, it still does. | A read-only frame: the write may be to the global. |
| An array shares memory with an Arrow array or `bytearray` in the arguments | The array is read-only, as for two views. | |
| Two setup values share a list, and one changes | Values that share an object after the setup functions form a group, and a change sends any of them. So a task that reads only the unchanged one now uploads it too. | Searching libraries' objects: unrelated ones share constants. |
| A global dataclass, namespace, `Counter` or dataframe inside an argument | It is linked by its path, like a list. | Other libraries' objects: the fallback for readers outside the task needs a copy without hooks. |
| A global's list inside two arguments | The arguments' joint pickle is linked. | |
| A list in an argument and in a closure | A cell that holds data gets an index among the function's instances, and a path can start there. | |
| An `httpx.Client` has a client certificate. A local TLS server saw the task as anonymous. | Refused. OpenSSL is asked through `ctypes`, if the build exports its symbols. | Refusing every custom `SSLContext`: one with the system's authorities works. |

Wrong guess of the second review: that the closure needs one pickle for the function and its arguments.

Linking also caused an error: an argument that was a global with a node in it got the global's placeholder instead of the
node's output. Such an argument is no longer linked.

CPU time per `bind` in µs: the minimum of six alternating processes, on a loaded machine. Single processes were up to 2.5 times slower.
The function reads a global dataclass and a global array.

| Argument | Before | After |
|---|---|---|
| A scalar | 11.3 | 10.9 |
| A new dict | 18.5 | 18.5 |
| A new dict with an unshared dataclass | 40.6 | 40.3 |
| An unchanged array | 21.3 | 21.8 |
| An unchanged dataframe | 20.7 | 20.6 |
| A new dict with the global dataclass | 43.5 | **124.0** |

A first version searched each dataframe's blocks at every `bind`, and took 27 µs. The snapshot now keeps their owners.
In `benchmarks.graph_building`, the ranges before and after overlap in all six workloads.

### What stays

- Passwords: a global httpx client's `Authorization` header was found in a replica's log. One that a setup function read from a file
  was not. A worker needs it to rebuild the client, and a refusal would hit every global connection.
- A write to a `bytearray` under an array: it cannot be made read-only.
- Arrow memory that a global or a dataframe shares. A global is loaded once for all calls, so one call's argument cannot make it read-only.
- A global that is one column of a dataframe argument. A read-only block would also refuse writes to its other columns.
- With pandas 2, a write to a slice of a global dataframe does not reach the global. With pandas 3, neither does the direct call's.
- Objects without a path, and arguments with a large collection, as in the second review.

## Fourth pass

### Who can read a password

In `experiments/caveat-review/trace_secret.py`, a task uses a global `requests.Session` with a token, and fails with `raise_for_status()`.
The run is shared. The script searches the store's replies to eleven client calls, and the cluster's files.

**Nine of those calls gave another user the token, even `list_runs`.** The earlier passes had assumed that only the stored function holds it.
Two more pickles can: an HTTP error holds its request, and the definitions of result classes hold their attributes and their methods' globals.
The leader now removes both for other users, and no call has the token. Logs and `replay_task` never had it. The dashboard uses the same
requests, and was not run.

The cost: another user gets no `__cause__`, and needs their own definition of a result's class. Removing only the secrets from a class
is not possible, since any default or literal may be one. No stored format changed.

| File of a replica | After the run's deletion, the token stayed |
|---|---|
| A blob file | Less than 5 s |
| The blob table | Until the test ended, in a page's free space. With `secure_delete = FAST`, less than 5 s. |
| The history's SQLite log | For 8 to 16 MB of other runs' arguments |
| Raft's WAL | For 24 to 32 MB |
| A snapshot (by reading) | It has only unfinished runs, and lasts until the next one. |

So an idle shard keeps the token without a time limit. That stays. Only the nodes' account can read those files, and it holds the
cluster secret too. Three remedies were considered, and none was built:

- A key for each run must itself be replicated outside the log, which adds a synced upload to each submission.
- Keeping code in blobs has that cost too, and misses the exception.
- A snapshot and an overwrite of both WAL files after deletions would change crash recovery, and miss a stopped replica and backups.

### Fixed

| Program | Choice | Rejected, and not built |
|---|---|---|
| A Numba global changes between the client's call and the first `bind` | Refused. If Numba's IR does not show that each global is the compiled object, a copy is compiled and the LLVM code compared. Callees, closures and ufuncs are covered too. | Sending machine code: it depends on the CPU, and holds addresses of large arrays. |
| The client changes the settings of a setup function's connection | Refused. The table's settings are compared, without those that use changes. | Rebuilding it: that would store the password which the setup function keeps out of the run. |
| It assigns an attribute of an unlisted setup object | Refused, if the attribute differs and the user's source assigns that name | Comparing all attributes: each use changes some. |
| An installed module is edited | A `.py` file that is newer than its `RECORD` is hashed, once per process. | A check for each run: a `stat` of every module on each worker |
| A generator follows 1,000 scalars in a setup value or a cached result | Refused. Scalars no longer count toward the search's limit. | |

Wrong guess of the first two reviews: that Numba's compiled value cannot be read. Of 14 kinds of kernel, none was refused while unchanged,
and 13 were after a change. The other, in object mode, reads the live array. The check took under 1 ms for scalar globals, and else
one more compilation: 0.04 to 1.4 s.

A `bind` that reads a setup connection costs more: 15 to 39 µs for httpx, and **13 to 535 µs for SQLite**, on a loaded machine.
Listing SQLite's functions is 346 of those. A filtered query takes 98, but fails while another connection has locked the file.
Omitting the list would miss a replaced built-in function.

### What stays

| Program | Why |
|---|---|
| A global lock around a file | No sound rule was found. A file lock covers one machine, and would serialize tasks whose lock guards a cache. Refusing a write under a lock would hit correct code that guards a library, and miss native writers. |
| A method changes an unlisted setup object | It cannot be told from a use. |
| Numba functions that call each other in a cycle (not run) | A compiled copy is no part of the cycle, so only changes between binds are refused. |
| A package with native code is edited, and the nodes are not restarted (not run) | They report the old build. For a pure-Python package, a new client is refused. |
| `mimetypes.init([path])`: got `None` for the file's type | It is package state with an unlisted name. One more table entry would not close that kind. |
| `reuse=` after another seed gives the earlier numbers | Unseeded runs have new seeds too, so comparing seeds would reuse nothing. |
