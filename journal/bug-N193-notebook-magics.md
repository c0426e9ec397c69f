# N193: Changes to libraries in a magic cell were dropped

- **Found by:** A model tester.
- **Symptom:** Assignments in `%%time` or a `%run` file did not reach tasks, and unlisted calls there were not refused.
- **Cause:** IPython's history has such a cell as one string.
- **Fix:** The user's sources include the code of executing magics, the files of `%run`, and literal arguments of `exec` and
  `runpy.run_path`.
- **Remains:** Code from a computed string or path is seen only if it is running at a `bind`, or came from `%run` without `-i`.
- **Tests:** `notebook_magic_hides_library_changes.py`; `executed_files` in `tests/programs/task_state.txt`.
- **Cost:** Those files are read and scanned once. Not measured.
