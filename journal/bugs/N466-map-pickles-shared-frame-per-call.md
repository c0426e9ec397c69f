# N466: `map` over the groups of a dataframe pickled the shared frame for each call

**Found by.** A model tester. It is a regression of the fix that links the cells of dataframes; 0.4.0 doesn't have it.

**Symptom.** 200 groups of a frame with 20,000 list cells took 9 s to bind, against 0.4 s.

**Cause.** Each group shares list cells with the frame, so `_snapshot_jointly` pickled both together for each call.

**Fix.** The joint snapshot reuses the snapshots of its parts that the same `bind` has verified. An argument's arrays omit the blocks that
pandas copies before a write. A frame that wraps another argument's array is still read-only.

**Tests.** `tests/regressions/serialization/map_over_groups_pickles_shared_frame.py`, and `writes_to_a_frame_and_its_slice_with_list_cells` in
`tests/programs/value_fidelity.txt`. The script now counts function calls instead of CPU time, with the same ratio. That count omits the work inside native calls.

**Cost.** One pass over the blocks of an argument's frames; not measured.
