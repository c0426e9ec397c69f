# N318: An imported table of a package loses its lazily added entries in the executor

## Found by

A model tester. It is a regression: 0.4.0 gives the direct call's result.

## How it showed

After `from PIL.Image import EXTENSION`, three tasks asked `Image.registered_extensions()` whether a format is supported. The
answers were True, False and False, without an error. The direct calls give True three times. It breaks P2 and VAL1 (a task equals
the direct call).

## Cause

The fix of N59 loads the imported dict as the executor's own, and `fill_object` replaces its content with the client's. It keeps
additional items only if they are callable or the client's table is empty. The client had registered only the common formats, and
the executor's Pillow has set `_initialized`, so it never adds the others again. N311 has the same cause without an import of the
table.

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

`tests/regressions/serialization/imported_package_table_loses_entries.py`.
