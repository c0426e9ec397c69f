# N446: An argument overwrote the attributes of a setup function's class

- **Found by:** A model tester.
- **Symptom:** A task with an instance among its arguments saw the client's process ID and paths in the class. 0.4.0 was right.
- **Cause:** Since N50's fix, the executor's class stands for the client's, so loading a function assigned all of the client's attributes to
  it.
- **Fix:** The client records the attributes after each setup function. The class's state has a sixth item, the names that have changed
  since, and the executor assigns only those.
- **Tests:** `argument_overwrites_class_of_setup_function.py`; `attributes_of_a_setup_class` in `tests/programs/task_state.txt`.
- **Cost:** One snapshot per attribute and setup function. Not measured. A task's change to another attribute lasts as long as the executor,
  as for any value of a setup function.
