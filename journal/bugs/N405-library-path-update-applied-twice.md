# N405: An update in place is applied twice if `os.path` computes its path

## Found by

A model tester. 0.4.0 has it too; it is a form of N103.

## How it showed

`delayed(pd.read_csv)(delayed(os.path.join)(directory, name))` repeated after a crash, and read the updated files.

## Cause

Only tasks with the user's code, and their successors, were monitored.

## Fix

The functions of `os.path` and `glob` count as such code. A path that only operators or string methods compute remains part of
N103.

## Test

`tests/regressions/dask_adapter/library_path_update_applied_twice.py`.

## Cost

Those reads are no longer fused with their writes.
