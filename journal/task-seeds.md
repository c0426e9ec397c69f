# Random seeds of tasks

## Problem

0.3.0 gave each task's global generators a random state, and scanned the user's code to refuse a draw that relied on the
client's seed. The scan could not see libraries: after `numpy.random.seed(0)`, two runs of `KMeans` differed with no
error. A generator in an output was copied to each reader, so 20 simulations drew one value.

## Where the seeds are

`submit` draws 8 bytes from each of three global generators. One seed for all would make NumPy's draws depend on
`random`, which a program that seeds only NumPy leaves random.

| Option | Outcome |
|---|---|
| In each task's arguments | No change to the store. But another user's shared run is matched by the digest of its arguments, so `reuse=` would never match. |
| In the task template | Each returned graph would add templates, and split their duration estimates. |
| In the environment | It selects the executor, so each run would need new ones. |
| In the plan, with the task's index in the run | The index of a returned task depends on the order of commits. |
| **In each plan, returned ones too, with the position in that plan** | Chosen. It adds 30 bytes to a task's spec. A task's own seed also reaches the graph that it returns. |

An executor may or may not have imported `numpy.random` for an earlier task, and the numbers must not depend on that. A
finder seeds the module when a task imports it. Until then `random.Random` substitutes for it: both are
Mersenne Twisters, and get the same state.

The client's own backoff drew from `random`, at times that depend on the network. It now uses `SystemRandom`.

## Cost

Every task is seeded, since nothing tells in advance whether it draws. These figures are from a 4-core VM, with NumPy loaded.

| Seeding | `timeit` for both generators | Executor CPU per no-op task, seeded / unseeded |
|---|---|---|
| `random.seed` and `numpy.random.seed`, with keys of 128 bits | 16.4 µs | 50 to 66 / 41 to 50 µs |
| **Writing each state directly** | 7.3 µs | 46 to 64 / 43 to 47 µs |

The second column is from `benchmarks.throughput --workers 2 --shards 1 --clients 1 --runs 80`, in three alternating runs.
With the chosen design that gave 9,600 to 16,600 tasks/s (median 14,300), with its seeding removed 14,100 to 15,900 (14,900), and
0.3.0 gave 10,800 to 15,000 (14,100). So seeding costs about 4% of a no-op task's 210 µs, which is within the noise of the rate.

The state is a fixed pattern of 2,496 bytes, translated through a table of 256 bytes that SHAKE-128 derives from the seed. That
takes 2.4 µs, where either the twister's own initialization or 2,496 bytes of SHAKE take 5. The stream then has 2,048 bits of
entropy, against the seed's 96. For 1,000 adjacent positions with 400 draws each, the values pass a Kolmogorov-Smirnov test, and
their correlations within and across tasks have the expected spread. In 256 tasks no two of the first 39,936 output bits were
tied to each other. No larger test battery was run.

None of these alternatives was built:

- Seeding at the first draw needs a wrapper around each function, which `from random import random` keeps for good.
- Writing a few words of the state leaves the first hundreds of draws equal between tasks.
- A 32-bit seed for NumPy is cheap, but two of 6,000 hashed seeds collide in one run of 240.

Dask gives delayed calls random keys, and their inputs were sorted by key, so positions differed between processes. They now
follow the order of the arguments.

## Generators in outputs

An executor learns which inputs have several readers, and finds their generators in the unpickler's memo. So the bytes of
outputs do not change, and inputs with one reader cost nothing.

That alone missed a task that passes a shared model on unchanged to one reader. Such a generator is now marked in the
output. The mark would have refused the documented remedy, `generators[index]` of a spawned list, so item nodes add none.
In exchange, `node[key]` returns one node for each key, whose readers are then counted.

A user's own function that picks one generator of a shared list is refused, although its draws are distinct. Telling those
apart needs each commit to record the states that it drew from. That was not built.

## Generators that an executor creates

A later check found one more holder. With `functools.cache` on a function that returns `default_rng(0)`, 16 tasks drew 5
distinct values, since each executor repeated the stream. A setup function's value lasts in the same way.

Before a task, the executor now searches the setup values and each cache's new results, and marks their generators as shared.
It repeats the search only after a cache miss. It enters containers and the user's instances, but not a library's objects,
whose own generators mostly draw the jitter of retries. The search is bounded at 256 objects and at caches of 64 entries. Its
time was not measured; a function with neither a cache nor a setup value skips it.

Refusing only seeded generators was not built, because `random.Random` does not record how it was seeded. The task that fills
the cache still draws the first numbers, as the direct call on its line would.
