# N330: an update in place was applied twice if its reader had a constant path

**Found by.** A model tester. A model wrote the fix.

**Symptom.** After a worker's crash, some chunks had `+ 2`. The path was a literal in the function, or an attribute of a module or class.

**Cause.** The search of [N103](N103-zarr-update-applied-twice.md) omitted a function's constants, modules and classes.

**Fix.** It includes them. The monitor of N103 also notices any read through Zarr or `open`, wherever its path comes from.

**Tests.** `test_only_reads_of_written_data_are_checkpointed` and `test_read_of_a_computed_path_is_checkpointed_if_it_is_written`.

**Cost.** As for N103.
