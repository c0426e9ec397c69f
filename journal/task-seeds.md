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
finder seeds the module when a task imports it. Until then `random.Random` substitutes for it: with a key of four words
both derive the same Mersenne Twister state.

The client's own backoff drew from `random`, at times that depend on the network. It now uses `SystemRandom`.

## Cost

`random.seed` takes 4.1 µs, nearly all of it in the twister's initialization. None of these alternatives was built:

- Seeding at the first draw needs a wrapper around each function, which `from random import random` keeps for good.
- Writing a few words of the state leaves the first hundreds of draws equal between tasks.
- A 32-bit seed for NumPy is cheaper, but two of 6,000 hashed seeds collide in one run of 240.

THROUGHPUT

## Generators in outputs

An executor learns which inputs have several readers, and finds their generators in the unpickler's memo. So the bytes of
outputs do not change, and inputs with one reader cost nothing.

That alone missed a task that passes a shared model on unchanged to one reader. Such a generator is now marked in the
output. The mark would have refused the documented remedy, `generators[index]` of a spawned list, so item nodes add none.
In exchange, `node[key]` returns one node for each key, whose readers are then counted.

A user's own function that picks one generator of a shared list is refused, although its draws are distinct. Telling those
apart needs each commit to record the states that it drew from. That was not built.
