# N334: An argument lost the memory that it shared with an array of a large global collection

- **Found by:** A model tester.
- **Symptom:** A task's write to a view was not seen through a global dict of 2,000 arrays. With 10 arrays it was.
- **Cause:** A collection of 1,024 or more items has its own pickle, and `bind` did not know its arrays.
- **Fix:** If an argument uses the memory of such an array, the call gets the form of the state that has one pickle.
- **Tests:** `array_of_a_large_global_collection` in `tests/programs/task_state.txt`.
- **Cost:** For such calls, the collection is pickled once more after each change of the globals. Not measured.
