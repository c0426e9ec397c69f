# The cost of a short task

## Problem

An executor took 60 to 65 µs per no-op task, against 52 in 0.3.0 and 28 in 0.2.1, and its profile was flat
([the earlier attempt](control-path.md#no-op-tasks)). Each task pays for the guarantee that it sees no other task's changes.
Timed in a loop on a loaded machine, the steps cost:

| Step | µs |
|---|---|
| Seeding `random` and NumPy | 9.8 |
| Comparing library options | 3.6 |
| Restoring signals and standard streams | 3.2 |
| Comparing the function's state | 1.8 |
| `chdir` and `umask` | 1.6 |
| A scope for classes | 1.1 |
| Reading the CPU clock | 0.8 |

None can be skipped after the fact: a check at the end of a batch comes too late for a task that has seen another's changes.

## Pure calls

So the executor proves beforehand that a call needs none of them. `PurityProof` reads the function's bytecode once per load. It
accepts code that can name only scalars, built-in containers, listed built-ins, the native functions of `math`, `operator`, `hashlib` and
a few similar modules, and other such functions. The arguments must be plain too, which their encoding shows: a pickle without an
opcode that names a class. Checking the loaded values instead would miss a `__reduce__` that runs code and returns a number.

A pure call needs no seeds and no cleanup. After one, the next pure call of that function needs no preparation either. If the function
can reach a list, dict or set, the proof compares those before each call. The proof is tried only after a task of under 1 ms, so long tasks never pay for it.

**It does not cover NumPy, `json`, `re`, paths, instances of classes, or any I/O.** The benchmark's function hashes with `xxhash`, which is listed.
So the tables also have it with a call of `time.monotonic`, which makes it impure. The proof trusts the codecs behind `str.encode` and the
hooks of `warnings`, and a leftover thread runs beside a pure call as beside any other.

`benchmarks.throughput --workers 5 --shards 2 --clients 8 --streams 4 --runs 120 --repeats 2`, on one 8-core VM, in three alternating rounds.
The VM's speed drifted by 25%, so compare only within a table.

| | Thousand tasks/s | Executor, µs | Worker | Leader |
|---|---|---|---|---|
| 0.2.1 | 43.3*, 40.0*, 46.9, 51.3, 42.8, 43.2 | 26-30 | 34-41 | 30-37 |
| 0.3.0 | 30.0*, 29.7*, 32.7, 35.7, 31.1, 30.4 | 48-59, and 94* | 45-57 | 43-53 |
| Before | 35.4, 35.2, 31.0, 30.3, 30.3, 29.9 | 59-76 | 47-56 | 41-51 |
| **Pure calls (16309e5)** | 32.5, 36.1, 34.6, 35.3, 34.6, 34.5 | 29-32 | 50-54 | 46-52 |
| Impure, before | 31.8, 31.5, 31.0, 29.6, 27.7, 30.1 | 62-68 | 50-57 | 48-52 |
| Impure, 16309e5 | 31.8, 30.2, 30.1, 32.2, 27.1, 28.3 | 63-70 | 49-58 | 47-51 |

\* Another benchmark was ending on the VM.

## Reading the CPU clock less often

The heap's monitor read the process's CPU clock after each task. That system call had 14% of the busy samples of 0.2.1's executor. It is now
read once per 0.5 ms. 0c2d140 also extends the proof to containers, which the benchmark's function does not have.

| | Thousand tasks/s | Executor, µs |
|---|---|---|
| 0.3.0 | 29.8, 28.6, 37.1, 28.7, 33.8, 32.1 | 48-55 |
| 16309e5 | 34.7, 33.4, 41.1, 33.8, 33.8, 40.3 | 25-31 |
| **0c2d140** | 38.7, 37.0, 41.7, 36.9, 36.8, 40.6 | 25-28 |
| Impure, 16309e5 | 30.2, 30.1, 33.3, 28.7, 33.7, 38.8 | 53-68 |
| Impure, 0c2d140 | 31.3, 29.8, 32.5, 30.7, 35.1, 35.9 | 55-66 |

The clock saves about 2 µs, which is near the drift. An impure function runs at 0.3.0's rate, although its executor takes 7 µs longer.

**The rate is above 0.3.0's, and still 15 to 25% below 0.2.1's.** 0c2d140 and 0.2.1 were not timed in the same rounds.

## A chain's hop

`benchmarks.single_runs --workers 4 --graphs chain`, medians in ms per hop. The first three columns are from the rounds of the first table.

| | Round 1 | 2 | 3 | Later, on a slow host |
|---|---|---|---|---|
| 0.2.1 | 1.53* | 1.24 | 1.32 | 4.38, 4.78 |
| 0.3.0 | 1.39* | 1.54 | 1.24 | 4.58, 5.96 |
| Before | 2.08 | 1.86 | 1.84 | 4.46, 5.35 |
| **Pure calls** (0c2d140 in the last column) | 1.55 | 1.45 | 1.33 | 4.96, 4.44 |
| Impure, before | 1.55 | 1.79 | 3.60 | |
| Impure, after | 1.48 | 1.85 | 4.40 | 7.38 |

The host varied more than the commits differ: an earlier single run gave 1.07, 1.25 and 1.02 for the first three rows. So this shows no more than that a pure
hop is near 0.3.0's. An impure hop may still be slower than that.

## A sweep over a global

Each `bind` after a change pickled the function's whole state again. If only numbers in globals have changed, `derive_capture` now pickles the state
once more with placeholders, and fills that template at each later `bind`. A number has no memo entry, so the bytes equal those of a complete
capture. The template is used only if it reproduces the previous capture. It is not used with Numba, setup values, a user's pickling hooks or states over 60 kB.

`benchmarks.graph_building`, building and submitting, in ms:

| | 0.3.0 | Before | 0c2d140 |
|---|---|---|---|
| A global that changes before each of 1,000 binds | 2,435, 2,130, 1,402 | 2,340, 2,038, 1,975 | **178, 131, 203** |
| 6,000 binds of a plain function, whose code is unchanged | 122, 107, 74 | 87, 112, 81 | 116, 78, 110 |

**Wrong guess: the sweep had become twice as slow as in 0.3.0.** That came from single runs. In alternating runs, two of three pairs are equal. A sweep over strings or
lists still costs 2 ms per `bind`.

A plain `bind` takes 8.6 µs: 3.1 for library options, 2.1 for the function's state and 1.6 for the directory, umask and variables. Each can change between any two
lines, so none was removed, and 6,000 tasks meet the goal of 100 ms in only some runs.

## Not built

- Restoring the state after the reply would save about 1% of a chain's hop, by the first table, and nothing in a batch.
- Seeding at the first draw needs a hook that `random` lacks. A cheaper state would change every task's numbers, and need new statistical tests.
- The worker and the leader each take about 10 µs more than in 0.2.1, and as much as in 0.3.0. Their samples show the task state table, the run's usage and the
  seeds, at 1 to 6% each, and no one large item. They are the whole remaining gap for pure calls.
