# N311: A read of a package's table removes its lazily added entries in the executor

## Found by

A model tester. It is a regression: 0.4.0 gives the direct call's result.

## How it showed

A script printed `len(PIL.Image.ID)` after Pillow had registered its common formats. The first tasks on an executor opened a TIFF
file. After other tasks had run there, the same task raised `UnidentifiedImageError`. It breaks P2 and VAL1. N318 is related.

## Cause

The fix of N209 takes a table of scalars that is passed to any function, even `len`, as written, and sends it with every function.
`fill_object` replaces the executor's content with the client's, and keeps additional items only if they are callable or the
client's table is empty. Pillow has already set `_initialized` in the executor, so it never adds them again.

## Fix

The executor records each container that grew while a task imported modules of its package. Unless the user's code removes items,
the client's content is then merged into such a container. A list is merged only if the client's is a prefix of it. A first attempt
merged only in `fill_object`, and failed when a cached function assigned its content again.

## Remains

From reading the code, not reproduced: entries are still lost if the package adds them without an import, or during a task whose
function does not carry the table.

## Cost

A recorded list is compared item by item at each assignment. Not measured. An item that a task adds to a recorded container during
the same import stays for later tasks.

## Test

`tests/regressions/serialization/read_of_package_table_drops_its_plugins.py`.
