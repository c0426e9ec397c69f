# N133: a dataframe with a nullable column failed its run after a worker crash

**Found by.** A model tester, on 0.4.0.

**Symptom.** A task read the output, its worker was killed, and the run failed with `DigestMismatch` although the function is
deterministic.

**Cause.** pandas has one instance of each masked dtype per process, and pickles its cache. So the bytes depended on what the
executor had run before.

**Fix.** Testers found a dozen such types within an hour, so reducers would not close the kind. The pickler now records the types,
classes and functions of an output. If one is outside the list in `output_stability.py`, the worker uploads the output as it would
a checkpoint, and it is never recomputed. The list has plain data, the user's own classes, and the core types of NumPy, pandas,
xarray, Arrow, Shapely, SciPy's sparse arrays and PyTorch. No output's bytes change.

**Tests.** `nullable_dataframe_fails_after_crash.py`, and `test_output_stability.py`, which compares listed types in a new process
and a used one. PyTorch is not among its cases.

**Cost.** Each output above 512 bytes with another type, such as a scikit-learn model or a GeoDataFrame, is uploaded before it
commits, and stays until its run completes, within [an allowance](N253-intermediates-fill-store.md). Not measured. It is a transition of version 4.
