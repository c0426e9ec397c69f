# N707: A reader with another Python version did not get its own nested class

- **Found by:** A model tester. It is a remaining form of N658.
- **Symptom:** The methods of a result's `Report.Row` raised, although the reading script defined that class.
- **Cause:** The lookup passed a dotted name to `getattr`.
- **Fix:** It follows each part of the name.
- **Test:** `tests/regressions/serialization/nested_class_is_not_taken_from_reader.py`, which needs `CARAVEL_OTHER_PYTHON`. It passed from 3.11 to 3.14.
- **Cost:** None.
