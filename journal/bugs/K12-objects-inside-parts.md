# K12: Objects inside arrays, dataframes and large collections became copies

- **Found by:** Model testers of an earlier release, which documented it as a limit. The generated programs of `value_generator.py` found a
  further form: an array that a large list and the rest of an argument both held.
- **Symptom:** A write through one argument was missing in the row, cell or list item that held the same object.
- **Cause:** Such values are stored as separate parts, and the search for shared objects entered only built-in containers.
- **Fix:** It also enters named tuples, frozen dataclasses, object arrays and object columns, and lists arrays. A part with a shared object
  that no path reaches is pickled with the rest of its call.
- **Tests:** The case K12 of `shared_data_becomes_separate_copies.py`; `objects_inside_parts` in `tests/programs/value_fidelity.txt`;
  `test_generated_values_equal_those_of_another_process`.
- **Cost:** Such a part is stored with each call that shares an object with it. The search reads each object column once per new copy. Not
  measured.
