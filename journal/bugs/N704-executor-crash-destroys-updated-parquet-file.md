# N704: an executor's crash destroyed a Parquet file that was updated in place

**Found by.** A model tester. 0.4.0 has it too. Separate tasks hid it until the fix of N415 fused them, which widened N103.

**Symptom.** The function called `pd.read_parquet` on a computed path. After a crash during the write, its repeat read the truncated file.

**Cause.** Arrow opens the file natively, so the read is not noticed. A separate write repeats alone while its worker has the partition.

**Fix.** A write to a local directory that has Parquet or ORC files is a task of its own again. At first that also held for a new directory, so that the
seeds did not depend on existing files (N408). That caused N727.

**Tests.** `tests/regressions/dask_adapter/executor_crash_destroys_updated_parquet_file.py`.

**Cost.** One more task for each partition from the user's code; not measured. N103 remains: the loss of the worker still repeats a native
read. So does an executor's crash if the write is fused, which is the case for CSV and text files, and for a graph near the task limit.
