# N251: a key of 0.4.0 refused its repeat with an open dataset

**Found by.** A model tester, on an early fix of this release.

**Symptom.** The repeat raised `IdempotencyKeyError` if an argument was a netCDF dataset or a Zarr array.

**Cause.** The former hash reads loaded arguments, and this release loads those with wrappers. A comparison of 52 kinds of
argument under both releases also found strided arrays and memory views.

**Fix.** The former hash removes the wrappers, uses the frozen reducers of 0.4.0, and is also tried with such arrays in C order.

**Tests.** `key_of_0_4_0_refuses_open_dataset.py`.

**Cost.** Up to two more hashes of a graph whose key is from 0.4.0.
