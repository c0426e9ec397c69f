# The edit loop and debugging

## The problem

In five trial jobs, one changed parameter recomputed a whole map, a second stage had to download the first stage's
result, and a failure read `Arguments: <input>`, which identifies no tile.

## Taking an output from another run

| Option | Verdict |
|---|---|
| The client downloads and uploads it | 3,291 ms for 16 tiles of 30 MB. The baseline. |
| The new run shares the old one's blob namespace, as a retry does | Not built. It serves one source run, and `x + y` has two. |
| Workers read from the source's shard, which holds a pin | Not built. Pins need a protocol across shards, and the run stalls with either shard. |
| **The reference names its source run; the leader copies from other shards at submission** | 248 ms on one shard, 1,917 ms across shards. |

Blobs already had reference counts, so deletion needed no new rule. The log entry checks that each blob is still
referenced or has current receipts. The read token that lets a user download a blob also lets that user import it.

## When two tasks are equal

A call key covers the function's pickle, its modules, the context and the arguments. A signature adds the digests of
the inputs. The client computes both runs' keys from the stored plan when `reuse` is given, so other runs store and
compute nothing.

The blob IDs that runs already have were not enough. A function's pickle has line numbers, so a new comment changes every
later function. An environment has whole source files. A literal's position depends on the other tasks.

- **Pickles are hashed as instructions.** I first planned to load them into stub objects and hash the tree. That is
  unsound: the result of a state setter is popped, and with it a function's globals.
- **Modules are hashed by statement.** Executors run top levels, so `library.LIMIT = helper()` affects tasks that never
  mention `helper`. A definition is omitted only if it merely binds a name that nothing can reach.
- **Each earlier output matches once.** Otherwise 100 equal calls of a sampler would become one sample.

Wrong guesses:

- I selected a function's modules by the names in its pickle. A function in an *argument* can import a module that no
  pickle names, so an edit there would have been reused. The stored function now lists its modules.
- The tutorial reused nothing. `np.random` is imported lazily, and the pickle gained an import once the client had
  touched it. Those imports now travel beside the pickle.
- I dropped the names of private variables from the context, because they differ between shells. A task that computes a
  variable's name would then keep its default after the variable was set. They count for code that reads variables.

Still conservative: a new third-party import changes the context, and so every task. An import can patch anything, and
I found no sound way to tell. `submit` names the changed part instead. A script's pydantic class gave another key in each process.

## Generations

A reused output pins the digests of its ancestors, as in a retry. The alternative is to discard every output whose
non-durable ancestor runs again. It never fails, but it loses the checkpoint in the usual case, where the edited step
also reads the loaded tile. It remains for the value of a returned graph, which no single task can restore.

For returned graphs the executor computes the call keys, and the log applies the client's matching function to them.
Only tasks with unchanged inputs qualify: a corrected download step returns the same path and writes another file.

150 random graphs with 8 edits each, with random functions, checkpoints and returned graphs, gave no stale or mixed value
(`tests/integration/test_reuse_consistency.py` keeps 6).

## Debugging

- Upstream literals are decoded in the client by an unpickler that creates only stubs. The store may not unpickle, and an
  admin's `caravel status` must not run a user's code. Describing arguments at each commit would tax every task.
- Running logs are pulled while someone follows. Pushing them would cost every run messages.
- A replay recomputes lost inputs in the user's process. A helper run on the cluster would be faster for a wide join, but
  needs workers that still match the run's versions. Not built.

## Measurements

`python -m benchmarks.edit_loop` on an idle 32-core machine: 8 workers of 2 slots, 2 shards, three trivial tasks per
tile. Milliseconds, median (range) of 3.

| | 10 tiles of 10 kB | 2,000 of 10 kB | 16 of 30 MB |
|---|---|---|---|
| First run | 33 (30-36) | 1,083 (1,037-1,750) | 2,047 (1,809-2,261) |
| `reuse`, nothing changed | 15 (15-19) | 470 (453-474) | 17 (14-19) |
| `reuse`, last stage changed | 45 (43-47) | 1,448 (1,379-1,477) | 296 (272-595) |
| `get_output` | 24 (20-26) | 1,140 (1,069-1,315) | 248 (231-360) |
| `get_output` across shards | 32 (28-33) | 1,714 (1,502-1,771) | 1,917 (1,700-2,904) |
| The same through the client | 30 (25-32) | 1,490 (1,408-1,577) | 3,291 (3,227-4,630) |
| `iter_completed`, and `result`, medians | 4, 5 | 297, 306 | 612, 593 |
| `replay_task`, median | 4 | 5 | 79 |
| `list_failures`, one per tile, median | 2 | 171 | 2 |
| `caravel submit --wait`, and with `--reuse`, medians | 1,410, 1,521 | 2,196, 2,939 | 2,587, 1,886 |
| `caravel replay`, `failures`, `logs --follow`, medians | 1,172, 948, 896 | 1,088, 1,170, 890 | 1,551, 994, 918 |

The worst gap is many tiny checkpoints: with functions that take microseconds, reuse is slower than a new run, by 0.2 ms
per tile. Two changes narrowed it:

| Change | Gain by itself |
|---|---|
| Hash each distinct call once, parse only pickles with sets or code, and pause the collector | Matching 6,001 tasks: 220 to 95 ms, on a loaded machine |
| Start small reads from the store beyond the prefetch window | `get_output` of 2,000 tiles: 1,573 (1,314-1,649) to 1,140. The edit: 1,550 (1,502-2,190) to 1,448. |

At 240,001 tasks on a loaded machine, a first run took 71 s and a complete reuse 35 s, during which the shard changed its
leader. Applying the imports blocks a replica for about 8 µs per task, nearly half of it in reference lookups.
It [no longer causes an election](largest-runs.md).
