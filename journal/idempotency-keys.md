# What an idempotency key is bound to

## Problem

A key returned its first run whatever the graph, so `mean()` gave the result of an earlier `sum()`. A refusal needs a
comparison that still matches when the same program runs again in a new process, which is the purpose of a key.

## Options

Six graphs (those of `PROGRAM` in `tests/integration/test_idempotency_keys.py`) were built in three processes with
different hash seeds.

| Digest of | Equal in all three | Notes |
|---|---|---|
| The plan's edges, task names, argument bytes and literal IDs | 3 of 6 | Differs for script classes and sets as arguments, for `delayed` with its random keys, and for an xarray file. |
| A Merkle hash of the values, with code identified by name | 6 of 6 | Chosen. |

Structure and names alone would miss a changed date argument, which is the usual mistake.

The hash costs 91 Python calls per task, against 20 for the compilation, at both 600 and 6,000 tasks (`cProfile`, a chain
of additions). Only runs with a key pay it.

- Dask's steps are hashed as an expression, because their order follows its keys.
- Closures, defaults and partials count as literals, and a lambda's bytecode counts as its name.
- Globals and environment variables do not count: a `uuid4()` at a module's top level or a rotated token would refuse
  every repeat. Since 0.6.0 a repeat [compares them with the stored run](bugs/K30-key-omits-globals.md), and the error names the difference.

## Storage

The fingerprint is a column of the key table (history schema 4). In the run's record it would have needed no migration,
but keys outlive deleted runs, and another graph would then be accepted and never run. Older keys have no fingerprint
and match any graph; refusing them would break a job that restarts across the upgrade.

A retry's fingerprint is the ID of the failed run. A retry must stay on that run's shard, so its key is recorded there.
The same key on two shards therefore starts two retries, each of the right run.
