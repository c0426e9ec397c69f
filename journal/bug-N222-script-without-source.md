# N222: Scripts without a file lost their changes to libraries

- **Found by:** A model tester.
- **Symptom:** Under `python -`, `python -i` and `python -m cProfile`, assignments, listed calls and variables were dropped.
- **Cause:** Sources came only from `__file__`, IPython's history and `-c`.
- **Fix:** Running top-level code counts as a source, through an outline of its bytecode if it has no text. At Python's prompt, an audit
  hook records each statement, and readline's history supplies earlier ones.
- **Remains:** Statements that a pipe gave to `python -i` before `import caravel` are unknown. Under cProfile, a function in an argument
  still has its own copy of the script's globals.
- **Tests:** `script_without_source_loses_changes.py`; `test_code_from_standard_input`.
- **Cost:** At Python's prompt only, the hook slows every audited call, such as `id`. Not measured.
