# N370: A view of a dict's keys or values missed the task's additions

- **Found by:** A model tester.
- **Symptom:** In `f.bind(bands, bands.keys())`, an item that the task added was not among the keys.
- **Cause:** Since N265, a view stayed attached only if the same pickle had its dict before it.
- **Fix:** A value whose dict follows its view is pickled again. An argument's view also counts as holding its dict, so it is linked to
  another argument or a global. A dict that nothing else sends is still omitted.
- **Tests:** `views_of_a_dict` in `tests/programs/shared_values.txt`.
- **Cost:** That second pickle. Not measured.
