# N193: Changes to libraries in a magic cell were dropped

- **Found by:** A model tester.
- **Symptom:** Assignments in `%%time` or a `%run` file did not reach tasks, and unlisted calls there were not refused.
- **Cause:** IPython's history has such a cell as one string.
- **Fix:** The user's sources include the code of executing magics, the files of `%run`, and literal arguments of `exec` and
  `runpy.run_path`.
- **Tests:** `notebook_magic_hides_library_changes.py`; `executed_files` in `tests/programs/task_state.txt`.
- **Cost:** Those files are read and scanned once. Not measured.

## The remaining form

A global that is passed to `exec` or `runpy.run_path` now counts with its present text or file, of up to 1 MiB. The tests are the case N193 of
`partly_fixed_context_differs.py`, and `executed_code_in_a_variable` in `tests/programs/task_state.txt`.

## Given up

Code from a local variable or an expression no longer exists at `bind`. Only an audit hook could record it, and not before `import caravel`.
Such a hook was tried. It cannot be removed, and made each `id` in the process 3.7 times slower, and a large `bind` a third slower.
The case N193_local_variable is an expected failure.
