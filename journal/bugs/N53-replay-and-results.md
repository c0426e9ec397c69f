# N53: After `replay_task`, results read the reader's globals

- **Found by:** a model tester.
- **Symptom:** A method of a result returned 100,000 instead of 900,000, or raised `NameError`. So did the value that the replay returned.
- **Cause:** The replay registered its classes for the whole process. Their methods use the reader's `__main__`, which has the run's
  globals only during the task.
- **Fix:** A replay's classes have their tokens only while its state is active. A return value with the run's code is serialized inside the
  task, and loaded as a result is. A replay now also compares a recomputed input in the format of its commit.
- **Tests:** `replay_changes_later_results.py`; `classes_of_other_runs` in `tests/programs/value_fidelity.txt`.
- **Cost:** The return value of a replay is pickled once or twice.
