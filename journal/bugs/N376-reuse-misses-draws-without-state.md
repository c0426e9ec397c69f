# N376: `reuse=` misses draws that leave the generator unchanged

## Found by

A model tester. 0.4.0 has it too; it is a form of K25.

## How it showed

A task that restores its generator's state, or draws in a forked child, kept the numbers of another seed.

## Cause

A commit records the generators whose state has changed.

## Fix

A task that forks counts as drawing from NumPy's and PyTorch's generators. `random` gets a new seed in a child anyway.

## Given up

A task that restores or copies a generator's state. That leaves the executor's memory as it was, so only a hook can tell.

Built: wrappers of `random.setstate`, `numpy.random.set_state` and `torch.set_rng_state`, which recorded a draw before they restored the
state. The script passed. But a task that calls `pool.apply(numpy.random.set_state, ...)` failed with a `PicklingError`. And the wrong
answer remained for `from numpy.random import set_state`, for the method of the global `RandomState`, and for a private generator that takes
`numpy.random.get_state()`. The methods belong to native types, which cannot be patched.

The other rule is to count every task as random. Then a program with a new seed reuses nothing, which
`test_only_the_draws_of_a_generator_with_another_chosen_seed_are_repeated` forbids, as the docs promise.

## Test

`tests/regressions/client/reuse_misses_draws_that_leave_no_state.py`. Its case `restored_state` is an expected failure.

## Cost

After a new seed, `reuse=` also repeats a task that forks and does not draw.
