# N318: An imported table of a package loses its lazily added entries in the executor

## Found by

A model tester. It is a regression: 0.4.0 gives the direct call's result. This bug is open.

## How it showed

After `from PIL.Image import EXTENSION`, three tasks asked `Image.registered_extensions()` whether a format is supported. The
answers were True, False and False, without an error. The direct calls give True three times. It breaks P2 and VAL1 (a task equals
the direct call).

## Cause

The fix of N59 loads the imported dict as the executor's own, and `fill_object` replaces its content with the client's. It keeps
additional items only if they are callable or the client's table is empty. The client had registered only the common formats, and
the executor's Pillow has set `_initialized`, so it never adds the others again. N311 has the same cause without an import of the
table.

## Test

`tests/regressions/client/imported_package_table_loses_entries.py`, an expected failure.
