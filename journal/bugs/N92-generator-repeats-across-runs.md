# N92: Runs that share a generator draw equal numbers

## Found by

A model tester, on 0.4.0. A model fixed it.

## How it showed

One generator and one run per replicate gave equal replicates.

## Cause

Each run gets a copy, and the client's generator never advances. The check for shared generators covered only one run.

## Fix

The client process remembers the last 16,384 generators that it has sent: the object, its state at `bind`, and the first call that held it.
Another call with the same object and state marks the generator as shared, so a draw raises
`SharedGeneratorError`. The right value cannot be had, because the earlier task may not have drawn yet.

These stay allowed: the same node again, a submission with `reuse=`, a repeat after a failed submission, and an equal but distinct generator.
A generator from `get_output` that two runs draw from is no form of this bug. Each reader loads the stored state, as each `result()` does.

## Other functions, `submit_graph` and Dask

0.5.0 compared only calls of one function, because a right program is refused otherwise: one run only holds the generator, as `model.predict` does, and the next draws from it.
Only the earlier task knows whether it draws, and it may not have run when the second `submit` must decide. Within one run that program was always refused.
Now it is across runs too, since [a guard must err toward refusing](../refusing-heuristics.md). Advancing the client's generator instead would change the client's own later draws.

`submit_graph` and Dask create new nodes at each submission. A first attempt took all of those as new calls, and so refused a second sum of one array
from `dask.array.random.default_rng(1).choice(...)`. Dask's own identity of a call is its key, so `graph/dask_adapter/generator_calls.py` finds the keys of the calls that hold the generator.
Fusion renames keys, but keeps their tokens. The key of the fused task would not do: it differs between `x.sum()` and `x.mean()`.

The keys of `submit_graph` are the user's names, and identify nothing. Evaluating such a dict twice in one process draws other numbers, so each submission makes new calls.

New refusals: none in `tests/programs`, the docs' examples or the users' cases. One test, which existed for the run that only holds the generator.

## Tests

`generator_repeats_across_runs.py`, `unrelated_seed_name_disables_generator_check.py`, and `tests/integration/test_random_numbers.py`.

## Cost

A Dask graph with a generator is searched once. Compiling 5,000 chunks of `dask.array.random` took a median of 2.7 s of CPU before and 2.4 s after,
in nine runs each on a busy machine, so the search is below that noise. The client keeps the remembered generators alive.
