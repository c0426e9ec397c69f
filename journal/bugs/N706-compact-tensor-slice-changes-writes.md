# N706: A task's write reached a tensor slice that it should have copied

- **Found by:** A model tester. It was a regression from the fix of N642; 0.4.0 doesn't have it.
- **Symptom:** A task changed `crop.reshape(-1)` in place, and so changed `crop`. The direct call changes a copy.
- **Cause:** An argument's slice with gaps arrived as a contiguous clone, of which `reshape` returns a view.
- **Fix:** Only a contiguous slice of an argument is sent without its base.
- **Test:** `tests/regressions/serialization/torch_compact_slice_changes_writes.py`.
- **Cost:** Each task that takes any other slice gets its whole base, as in 0.4.0.
