# N321: A geometry with a precision grid lost its SRID, and was rounded

- **Found by:** A model tester. It was a regression of the fix of N211.
- **Symptom:** The SRID 32633 became 0, and the area of a result of `clip_by_rect` was 4 instead of 6.25.
- **Cause:** The load called `set_precision`, which drops the SRID and rounds each vertex.
- **Fix:** The load restores the SRID. A geometry whose vertices would move takes Shapely's own pickle, as in 0.4.0.
- **Tests:** `test_geometry_with_a_grid_keeps_its_srid` and `test_vertices_outside_the_grid_are_not_rounded`.
- **Cost:** Two copies and two WKB encodings per geometry with a grid. Not measured.
