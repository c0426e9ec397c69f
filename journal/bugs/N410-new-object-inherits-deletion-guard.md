# N410: A new object cannot delete its own files

## Found by

A model tester. It is a regression of the fix of N208; 0.4.0 doesn't have it.

## How it showed

After a result with `__slots__` and `__del__` was freed, new objects at its address got `PermissionError` in their finalizers.

## Cause

The guard cannot learn of the release of an object without weak references, so it kept its `id`.

## Fix

Such an object is identified by its `id` and by the path objects that it holds. See [N208](N208-copy-finalizer-deletes-files.md).

## Test

`tests/regressions/serialization/new_object_inherits_deletion_guard.py`.

## Cost

The copy of such an object can delete a path that starts with none of those.
