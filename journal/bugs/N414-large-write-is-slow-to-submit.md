# N414: `submit` of a Zarr write takes 3.5 times the CPU time

## Found by

A model tester. It is a regression; 0.4.0 doesn't have it. A model wrote the fix.

## How it showed

12,000 chunks took 19.1 s of the client's CPU time, against 5.7 s.

## Cause

A graph with a write was converted whole, only to learn that it has one, and then edited and converted again. The checks of each chunk's
write also resolved the links in the array's path 20 times.

## Fix

The first conversion stops at the first write. An array is located once per compilation.

## Test

`tests/regressions/dask_adapter/large_write_is_slow_to_submit.py` counts the conversions and the resolutions.

## Cost

That write still takes 12.3 s. The rest is the search for reads of written data (N103) and for writes that only the client can make,
which visits each task. It is linear in the number of chunks.

## Still open

`test_compilation_of_a_write_searches_each_task_at_most_twice` is the expected failure: 50 chunks take 512 searches of a task's
operands. No other fix was built.
