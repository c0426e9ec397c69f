# N376: `reuse=` misses draws that leave the generator unchanged

## Found by

A model tester. 0.4.0 has it too; it is a form of K25.

## How it showed

A task that restores its generator's state, or draws in a forked child, kept the numbers of another seed.

## Cause

A commit records the generators whose state has changed.

## Given up

Such a draw leaves no trace in the executor, and the generators are native code without a hook. The only other rule is to count
every task as random. Then a program with a new seed reuses nothing, which
`test_only_the_draws_of_a_generator_with_another_chosen_seed_are_repeated` forbids, as the docs promise.

## Test

`tests/regressions/guards/reuse_misses_draws_that_leave_no_state.py`, an expected failure.
