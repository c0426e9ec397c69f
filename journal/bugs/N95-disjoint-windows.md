# N95: Disjoint windows of one array became read-only

- **Found by:** Two model testers, separately.
- **Symptom:** A write to one of 129 disjoint windows failed with `SerializationError`. Two overlapping windows of a large array were
  read-only too.
- **Cause:** Above 128 arrays with intersecting bounds, an overlap was assumed. A group that filled little of its address range was made
  read-only.
- **Fix:** `array_overlaps.py` finds the exact components: a vectorized interval test modulo the strides selects pairs for
  `may_share_memory`. A sparse component gets a base that holds only its bounding box. What remains read-only is a component that fills under
  an eighth of a box above 1 MiB, such as one row and one column.
- **Tests:** `disjoint_views_become_read_only.py`; `test_windows_overlap_after_a_load_exactly_as_before`.
- **Cost:** The vectorized test is quadratic in the number of views whose bounds intersect: 0.5 s for 2,000 columns, and 8 s for 20,000.
