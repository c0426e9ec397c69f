# N160: A shared run's failure revealed its callables

## Found by

A model tester, with `tests/regressions/dask_adapter/shared_dask_failure_reveals_callable_state.py` on 0.4.0. A model wrote the fix.

## How it showed

`caravel failures` of a shared Dask run printed a password from a `functools.partial`. The reply also had the pickled state of
bound methods.

## Cause

Dask's callables are task arguments. `ListFailures` sent the raw arguments of the failed task and its ancestors to every reader,
and the executor's text of the arguments used `repr`.

## Fix

Other users get no raw arguments, as `ListTaskCalls` already did. The executor's text has only the name of a callable.

Keeping the ancestors' literals for other users needs a preview on the leader, which must not unpickle, or a list of safe globals,
which a callable instance passes. Both were dropped.

## Test

The script above, and `test_reader_of_a_shared_run_gets_no_blob_id_and_no_state_of_a_callable`.

## Cost

Readers other than the owner and admins lose the literals of ancestors, and those of a task that crashed or timed out. Texts that
0.4.0 stored are unchanged.
