# N211: Masked arrays, dataframe subclasses and geometries lost state (partly fixed)

- **Found by:** a model tester.
- **Symptom:** `band.nodata` and `table.sensor` were missing, and an intersection had the area 26.01 instead of 25.
- **Cause:** Their own pickles omit attributes and the precision grid, and the reducers covered only exact types.
- **Fix:** The reducers cover masked subclasses, masked objects, the user's dataframe subclasses, private attributes and Shapely's grid.
  **Still open:** the attributes of a `Path` subclass, and the grids inside a GeoPandas column.
- **Tests:** `library_objects_lose_state.py`; `attributes_of_array_objects` in `tests/programs/value_fidelity.txt`;
  `test_path_subclass_keeps_its_attributes` is an expected failure.
- **Cost:** One `get_precision` call per geometry. Not measured.
