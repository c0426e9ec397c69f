# N278: a chain failed if it opened a file below the output directory

**Found by.** A model tester. A model wrote the fix.

**Symptom.** An h5py handle could not be pickled.

**Cause.** A regression of N103's fix, which separated and checkpointed each call that names a path in a written directory.

**Fix.** Such a call stays in its chain, and the input of the write is checkpointed instead.

**Tests.** `tests/regressions/dask_adapter/open_input_in_output_directory_fails.py`.

**Cost.** This fix caused N286, whose fix completes it.
