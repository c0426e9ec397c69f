# N575: A frame with list cells was read-only beside its own slice

- **Found by:** A model, during the fix of N466. It was a regression of this release's linking of dataframes' cells.
- **Symptom:** A task that took `fields.iloc[:3]` and `fields`, and assigned to either, failed with `SerializationError`. In the direct call,
  pandas copies the block before that write.
- **Cause:** The frames share list cells, so they are pickled together. Their blocks then counted as ordinary arrays that overlap.
- **Fix:** `_omit_lazy_copies` leaves out of an argument's arrays each block that pandas would copy before a write.
- **Test:** `writes_to_a_frame_and_its_slice_with_list_cells` in `tests/programs/value_fidelity.txt`, which fails so without that function.
- **Cost:** One pass over the blocks of an argument's frames. Not measured.
