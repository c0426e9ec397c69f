# N311: A read of a package's table removes its lazily added entries in the executor

## Found by

A model tester. It is a regression: 0.4.0 gives the direct call's result. This bug is open.

## How it showed

A script printed `len(PIL.Image.ID)` after Pillow had registered its common formats. The first tasks on an executor opened a TIFF
file. After other tasks had run there, the same task raised `UnidentifiedImageError`. It breaks P2 and VAL1. N318 is related.

## Cause

The fix of N209 takes a table of scalars that is passed to any function, even `len`, as written, and sends it with every function.
`fill_object` replaces the executor's content with the client's, and keeps additional items only if they are callable or the
client's table is empty. Pillow has already set `_initialized` in the executor, so it never adds them again.

## Test

`tests/regressions/client/read_of_package_table_drops_its_plugins.py`, an expected failure.
