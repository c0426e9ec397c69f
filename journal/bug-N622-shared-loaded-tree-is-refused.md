# N622: another user cannot read some loaded values

- **Found by:** a model tester. These are further forms of N371; 0.4.0 read them.
- **Symptom:** Without trust in the owner, `result()` refuses a loaded `DataTree`, a loaded Zarr dataset with a filter or a Zarr 2 string coordinate, and an opened PNG
  with iTXt text. The error names `types.MethodType`, which is not the cause.
- **Cause:** By the tester's reading, their pickles name classes that a restricted load does not allow, such as the codecs in a dataset's encoding.
- **Test:** `tests/regressions/guards/shared_loaded_tree_is_refused.py`, an expected failure.

## Still open

No fix was tried.
