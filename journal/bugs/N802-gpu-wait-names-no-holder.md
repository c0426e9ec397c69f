# N802: The report of a wait for a GPU names no holder

## Found by

A model tester, in [the check of shared use](../shared-use-check.md).

## How it showed

A task waited for the only GPU, which another user's task held. The report says `waiting for gpu or an executor in pool='gpu'`, and how many
GPUs the run itself held. It does not name that user. `user_slot_counts` has only the holders of the run's own pool.

## Cause

`CountHeldSlots` selects runs by the pool of their header, and the history has one row per run with that pool and its mean slot count.
For the same reason, a deleted run counts with the tasks that it had in other pools.

## Fix

The history's table `unit_loads` has a row for each pool and resource of a mixed run. The report asks for the holders of the unit that it waited for longest.
A mixed run of 0.5.0 cannot exist, so no row is migrated.

## Test

`test_wait_for_a_gpu_names_its_holder`.
