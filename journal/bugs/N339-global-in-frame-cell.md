# N339: A global list in a cell of a large dataframe argument was a copy

- **Found by:** A model tester.
- **Symptom:** An append to the global did not show in the cell. With five rows it did.
- **Cause:** As for N331: NumPy's temporary list of cells became a part, whose pickle has no links.
- **Fix:** That of N331.
- **Tests:** `cells_that_another_argument_holds` in `tests/programs/shared_values.txt`.
- **Cost:** Such a dataframe is stored with each distinct argument that holds it. Not measured.
