# N526: an update in place was applied twice although its paths were arguments

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** After a worker's crash, files that were read by a `numpy.str_`, by a path with `~`, or through `dir://` were updated twice or empty.

**Cause.** The search for written paths required the type `str`, did not expand `~`, and ignored the file system of an `OpenFile`.

**Fix.** It accepts subclasses of `str`, expands `~/`, and resolves an `OpenFile` through its file system. A glob pattern that native
code expands is still missed, as a form of [N103](N103-zarr-update-applied-twice.md).

**Tests.** Three cases of `test_only_reads_of_written_data_are_checkpointed`.

**Cost.** Those reads are checkpointed. Not measured.
