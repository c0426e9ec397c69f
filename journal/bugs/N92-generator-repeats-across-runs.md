# N92: Runs that share a generator draw equal numbers

## Found by

A model tester, on 0.4.0. A model fixed it.

## How it showed

One generator and one run per replicate gave equal replicates.

## Cause

Each run gets a copy, and the client's generator never advances. The check for shared generators covered only one run.

## Fix

The client process remembers the last 16,384 generators that it has sent: the object, its state at `bind`, and the function.
Another node of that function with the same object and state marks the generator as shared, so a draw raises
`SharedGeneratorError`. The right value cannot be had, because the earlier task may not have drawn yet.

These stay allowed, since they are right today: the same node again, a submission with `reuse=`, a repeat after a failed
submission, and an equal but distinct generator. `generator.seed(0)` leaves no trace in a generator that already has that state,
so the check also skips a generator if the submitting code names one of its seeding methods.

## Given up

Two different functions that draw from one generator in two runs still get the same numbers. Built: the key without the function. It
refused those draws, and also a program that is right: one run only holds the generator, as `model.predict` does, and the next draws from it
(`test_later_run_may_draw_what_a_direct_call_would`). Only the earlier task knows whether it draws, and it may not have run when
the second `submit` must decide. Advancing the client's generator instead would change the client's own later draws.

`submit_graph` and Dask collections are not checked. Built: the same check for both. It refused replicates from `submit_graph` and from
`dask.delayed`. But those paths create new nodes at each submission, so they cannot tell a repeat from a replicate. A second sum of one array
from `dask.array.random.default_rng(1).choice(...)`, which must give the same numbers, raised `SharedGeneratorError`. So did the same dict when
it was submitted again after its run had failed.

A generator from `get_output` that two runs draw from is no form of this bug. Each reader loads the stored state, as each `result()` does.

## Test

`tests/regressions/serialization/generator_repeats_across_runs.py`, `test_generator_that_an_earlier_run_has_is_refused`, and the
expected failure `test_two_functions_in_two_runs_draw_distinct_numbers`.

## Cost

One walk of the stack per submission, and one pickle of each global generator per capture. Not measured. The client keeps the
remembered generators alive.
