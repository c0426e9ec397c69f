# N622: another user cannot read some loaded values

- **Found by:** a model tester. These are further forms of N371; 0.4.0 read them. A model wrote the fix.
- **Symptom:** Without trust in the owner, `result()` refused a loaded `DataTree`, a loaded Zarr dataset with a filter or a Zarr 2 string coordinate, and an opened PNG
  with iTXt text. The error named `types.MethodType`, which was not the cause.
- **Cause:** The restricted load did not list most codecs of numcodecs, which a dataset's `encoding` holds, nor Pillow's `iTXt`.
  The tree was not in memory: xarray's `DataTree.load` skips a variable that has the name of a group, and the script named both `a`.
  The error came from the first load, which stops at the file handle.
- **Fix:** The data codecs, their wrappers in Zarr 3, and `iTXt` are listed. The `Pickle` codec is not. The error names the refused object outside
  the handles, and for unread data it names the remedy: `load()` on each variable. Unread data stays refused, since reading it would open a path of the owner's choice.
- **Test:** `tests/regressions/serialization/shared_loaded_tree_is_refused.py`, whose group now has another name, so that the tree is loaded; that case passes without the fix too.
  Also `test_codecs_load_except_pickle` and `test_refusal_names_the_object_outside_the_file_handle`.
- **Cost:** One garbage collection for a refused value. Not measured.
