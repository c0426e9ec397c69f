# N413: A lazy dataset in an output is refused after a later task has rewritten its file

## Found by

A model tester. It follows from the fix of N101. A model wrote the change.

## How it showed

One task returned `xr.open_dataset(path)`, a second replaced the file with an annotated copy, and a third failed to read the dataset.
0.4.0 read the new file, which happened to have the same data.

## Cause

The output has the file's identity, and not its data. The refusal is intended, but had no remedy in its message and no upgrade step.

## Fix

The message names the remedy, and the changelog has the step. The program is still refused: the old file is gone, so nothing can show
that the new one has equal data. Loading or hashing each lazy output would read whole datasets of which a run needs a few pixels.

## Given up

One attempt was built: an output's lazy array did not verify its file. The case `result` then passed. But
`test_lazy_output_never_reads_the_file_that_replaced_its_own` failed: the output read a file with other data without an error, which is
N101. The reader sees the same thing in both programs, a new file at the old path.

## Test

`tests/regressions/dask_adapter/lazy_output_is_refused_after_rewrite.py` checks the message, and that the remedy gives the direct call's result.
Its case `result`, which omits the remedy, is an expected failure.

## Cost

Such a program must return loaded data.
