# N211: Masked arrays, dataframe subclasses and geometries lost state (partly fixed)

- **Found by:** a model tester.
- **Symptom:** `band.nodata` and `table.sensor` were missing, and an intersection had the area 26.01 instead of 25.
- **Cause:** Their own pickles omit attributes and the precision grid, and the reducers covered only exact types.
- **Fix:** The reducers cover masked subclasses, masked objects, the user's dataframe subclasses, private attributes and Shapely's grid.
  They also cover the grids in a GeoPandas column, and the picklable attributes of the user's subclasses of paths, dates, decimals and
  fractions.
- **Tests:** `library_objects_lose_state.py`; `attributes_of_array_objects` in `tests/programs/value_fidelity.txt`;
  `attributes_of_value_subclasses` in `tests/programs/shared_values.txt`; `test_geometry_column_keeps_its_grids`.
  `test_geometry_with_vertices_outside_its_grid_keeps_that_grid` is an expected failure.
- **Cost:** One `get_precision` call per geometry or column, and a trial pickle of each such attribute. Not measured.

## Given up

The grid of a geometry whose vertices are not on it, such as a result of `clip_by_rect`. `set_precision` is Shapely's only way to assign
a grid, and it rounds. The first fix used it for these too, and changed an area from 6.25 to 4 (N321). They now keep their vertices.
