# N178: A fold spilled after its loads had moved

## Found by

A model's run of `.ci/run` on 0.4.0, at a load average of 60 to 80. A model wrote the fix.

## How it showed

`test_fold_spills_nothing[10485760-80-0.5]` spilled 20 MiB.

## Cause

A worker always admitted a load whose index was below all outputs that it held, because those might wait for it. Moved tasks
arrive in any order, so a descending sequence passed the budget without a bound.

The spill itself did not recur in 28 runs of an instrumented build, with four to eight copies on two cores. But their traces
showed the state: five later outputs within the budget, one earlier one above it, and the addition, 100 MiB against a spill
threshold of 102. One more such load spills. The attribution of the failed run to this cause is an inference from those traces.

## Fix

That exception applies only while the run is within its allowance, so it adds one output at most. The run's first unfinished task
is still always admitted, which guarantees progress.

## Test

`tests/unit/test_output_budget.py` admits all 49 loads without the fix, and 6 with it. The integration test is unchanged.

## Cost

A load that is held back waits for a heartbeat (0.7 s) or a move. Not measured.
