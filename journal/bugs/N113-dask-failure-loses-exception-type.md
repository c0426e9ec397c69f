# N113: some exceptions missed their `except` clauses

**Found by.** A model tester. A model wrote the fix.

**Symptom.** `HTTPError`, a class with two parameters and `ExceptionGroup` arrived as a plain `RunFailedError`.

**Cause.** Pickle calls an exception's constructor with its `args`, and the combined class was built from one string.

**Fix.** `serialization/exceptions.py` rebuilds such exceptions without their constructors, with None for each attribute that
cannot be sent. A class that cannot be subclassed, such as pydantic's `ValidationError`, is raised itself, with the run's report
as a note.

**Tests.** `tests/regressions/dask_adapter/dask_failure_loses_exception_type.py` and `tests/integration/test_dask_values.py`.

**Cost.** A failure's parts are pickled once more. An exception that cannot be subclassed is no longer a `RunFailedError`.
