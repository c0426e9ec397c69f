# N602: an aliased `__del__` deletes the original's files

- **Found by:** a model tester. 0.4.0 has it too.
- **Symptom:** With `__del__ = close`, a task's copy of an object deletes the client's directory.
- **Cause:** `_check_deletion` recognizes a finalizer by the name of its code object.
- **Test:** `tests/regressions/serialization/aliased_finalizer_deletes_original_files.py`, and `tests/integration/test_deletion_guard.py`, where the remaining form is an expected failure.

## Fix

The guard also recognizes the code of the class's `__del__` under another name. An explicit `close()` must still delete, so the guard applies only
where the interpreter has certainly made the call: in a garbage collection, when Caravel drops the copy, or when the caller's instruction discards a
value or rebinds a variable. The first version lacked the last case, and a discarded result deleted the client's files.

Cost: a deletion inside a method with that name reads its frame's variables. Not measured.

## Given up

A copy that a call in the user's code drops, as `items.clear()` or a function's return does. The caller is then at a call instruction, as it is for
an explicit `close()`. `gc.is_finalized` is still false, weak references are still set, and the reference count equals that of a call on a
variable. Guarding every call would refuse an explicit `close()`, which is right today. Replacing the class's `__del__` with a wrapper would change
the pickle of a class that is sent by value, and so its idempotency keys.

## Since 0.6.0

New runs [refuse such objects](../refusing-heuristics.md). The bug remains in runs that 0.5.0 saved, which its test now imitates.
