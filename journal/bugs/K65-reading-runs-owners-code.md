# K65: Reading another user's result ran that user's code

## Found by

A model's review of 0.4.0. A model wrote the fix.

## How it showed

An ordinary user returned an object whose pickle creates a file, and an admin's `result()` created it.

## Cause

Outputs, exceptions, the result's shape and class definitions were unpickled without restriction. The run's metadata also named
modules to import and globals to send, and an admin's `reuse=` unpickled the other run's code objects to hash them.

## Fix

`client/trust.py` gives each run a loader. For the reader's own runs, and users in `CARAVEL_TRUSTED_USERS`, it is the ordinary one.
For others it is `serialization/restricted`, and the metadata keeps only the names of the reader's own data classes.

- A global is allowed as itself only if any call of it with data builds data. A pickle selects no module to import.
- Others, such as `getattr`, `pickle.loads` and the array builders, are placeholders with a guard. A placeholder can be called or
  be a guard's argument, but is never stored. Otherwise an unconsumed `map(pickle.loads, ...)` would pass, and run in the reader's task.
- `BUILD` and the setters change only an object that this load has created, once, and set no special attribute.
- A dtype or an array of objects exists only after its state is checked, since NumPy would read bytes as pointers.
- The loader refuses and never skips. So bytes that it has loaded are safe for an executor's ordinary load, and `submit` checks the
  outputs of `get_output` and `reuse=` by loading them.

The samples showed another bug: without `numpy.rec` imported, a record array's class was pickled by value, and the result was no
`numpy.recarray`. It now has a builder. Such an output of 0.4.0 needs trust.

## Not chosen

`find_class` in the native unpickler: `BUILD` can assign to whatever it returns. A flag for each input of a task, which would save
the download: the outputs would still reach the readers of the importing run as that user's own.

## Test

`tests/regressions/serialization/reading_a_result_runs_its_owners_code.py`, `tests/integration/test_untrusted_runs.py` and
`tests/unit/test_restricted_loading.py`.

## Cost

Nothing for a user's own results. For an untrusted user's, on a busy machine: the same time for a 128 MiB array or a frame of a
million rows, 0.36 s instead of 0.17 s for 100,000 dicts, and 1.8 s instead of 0.12 s for 100,000 decimals. Their imported outputs
pass through the client once. `reuse=` and idempotency keys load code objects with the slower loader; that was not measured.

## Limits

Native code of the allowed libraries parses the data, and may have memory bugs. A value can exhaust the reader's memory. A replay
runs the owner's code, as its purpose. Tasks share an account (K61), so a malicious task can change another user's own outputs.
