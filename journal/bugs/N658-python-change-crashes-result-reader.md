# N658: A stored result crashed a reader with another Python version

- **Found by:** A model tester. 0.4.0 has it too.
- **Symptom:** After the documented change of the Python version, `result()` ended with SIGSEGV on a script's dataclass or named tuple.
  `get_output` failed on 3.14 if the script had any class.
- **Cause:** A run stores its script's classes and returned functions as bytecode, which the reader executed whatever its version.
- **Fix:** The leader adds the plan's Python version to the metadata of each result. Under another version, each code object loads as one that
  raises an error with both versions. A script that defines a class of the same name and layout gets its own class instead.
- **Tests:** `tests/unit/test_foreign_code.py`, and `tests/regressions/serialization/python_change_crashes_result_reader.py`, which needs a second
  interpreter in `CARAVEL_OTHER_PYTHON`. It passed from 3.11 to 3.14.
- **Cost:** The leader decodes and encodes the metadata once per result. Not measured.
- **Limits:** A reader without the class gets the instance's attributes, but no methods, so its `repr` raises, and a named tuple does not load.

## Given up

A task that takes such a run's output through `get_output` still loads a returned function or a task-defined class in it unchecked. The run
then fails with an unrelated error, or its executor may crash. An output does not record whether it holds code, and an executor does not know
its input's Python version. The attempt refused `get_output` for every run of another version, which broke the case `--get-output`, a plain
list. Sending the version with each input was not tried. The case `--get-output --function` is the expected failure.
