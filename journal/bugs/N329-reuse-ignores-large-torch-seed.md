# N329: `reuse=` keeps the draws of another large PyTorch seed

## Found by

A model tester. 0.4.0 has it too; it is a form of K25.

## How it showed

After `torch.manual_seed` with another timestamp, `reuse=` returned the earlier numbers.

## Cause

A seed from 2**32 on counted as PyTorch's random default, even if the process had recorded another seed for the earlier run.

## Fix

Any change of the seed within a process counts. In a new process the limit is 2**48.

## Test

`tests/regressions/client/reuse_ignores_large_torch_seed.py`.

## Cost

One unseeded process in 65,536 executes its random tasks again.
