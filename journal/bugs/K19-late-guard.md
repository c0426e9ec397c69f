# K19: A task wrote a file from a stale copy before it failed (partly fixed)

- **Found by:** Model testers of an earlier release, which documented it as a limit.
- **Symptom:** A write to a `bytearray` argument missed the array on it, and the guard failed the task only afterwards.
- **Cause:** Guards compare memory after the call.
- **Fix:** Among the arguments, the array now stays a view, so it needs no guard. **Still open:** the remaining guards, for Arrow arrays
  and for buffers in globals, still fail a task only after its side effects.
- **Tests:** The case K19 of `shared_data_becomes_separate_copies.py`; `arrays_on_buffers` in `tests/programs/value_fidelity.txt`.
  The case K19 of `partly_fixed_values_differ.py` is an expected failure for a form that remains.
- **Cost:** The two arguments are pickled together.

## Given up

A failure before the side effects. The attempt made each guarded array read-only, so that the write itself fails. That broke a task which
only reads: `numpy.ctypeslib.as_ctypes(array)` raised `TypeError` beside `pyarrow.array(array)`. Native code often demands a writable
buffer that it never writes, and a `bytearray` cannot be read-only at all. The task still fails, with an error that names the cause.
