# Seeds, checkpoints and package builds across runs

## Seeds inside a reused result

A returned graph's seeds derive from its parent's. A reused task keeps its seed, and `reuse=` reserved that seed. But a run can take a graph's whole result
without its tasks. If those tasks had themselves been reused under a parent with another seed, nothing reserved theirs. With `random.seed(0)` and three versions of
one program, two sites had 4 distinct draws instead of 8.

| Option | Outcome |
|---|---|
| Carry the hidden seeds with each output | Exact, but a loop of n returned graphs exports n² / 2 seeds. Not built. |
| Carry one set for the run | It grows with each reuse, by 28 bytes for each returned graph, with no bound. Not built. |
| Reuse a random task only under its own parent's seed | An unseeded program would never reuse one. Not built. |
| Move all returned tasks of every reusing run to new positions | One integer, but a graph that is only added would differ from a run without `reuse=`. It is equal today. |
| **The same, only after a returned task has drawn with a seed that is not its parent's** | Chosen: `Plan.seed_block_index`. |

A position has 32 bits and a plan needs 18, so there are 16,384 blocks. The index wraps after a chain of that many reuses.

The retry of a digest mismatch had a second cause. It dropped the table of reusable outputs, whose seeds its returned graphs avoid. It now keeps the table, and matches nothing in it.

`tests/integration/test_reuse_seeds.py` has both cases, and 25 random edits. Six of its seven tests fail on the earlier code. The other checks the added graph.

## A task that gains `checkpoint=True`

Its earlier output was not durable, so it was restored against the old digest. That fails for the nondeterministic functions for which the docs advise the option.
A needed checkpoint is now computed again, with all that derives from it, as a task with `max_concurrency` already was. The cost is that a deterministic one also
repeats its descendants, once. Trying the restore first would need a way to discard committed outputs of a running run.

## Package builds in a retry

A retry selected the builds of most workers, and kept the outputs: one result had 36 from scikit-learn 1.5.1 and 64 from 1.5.2.

| Option | Outcome |
|---|---|
| Always refuse after a change | A failed run could not continue without its client after any upgrade, which the docs promise. |
| Always run everything again | It would apply a Dask update in place twice, since only its checkpoints prevent that. |
| **Keep the builds while one worker has them. Else run everything again, unless that repeats a checkpoint.** | Chosen. |

During a rolling upgrade, the retry may have few workers. The store does not record that a running Dask task asked for a checkpoint of at most 512 bytes, so
such an update is not recognized.
