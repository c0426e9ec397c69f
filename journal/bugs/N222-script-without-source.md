# N222: Scripts without a file lost their changes to libraries

- **Found by:** A model tester.
- **Symptom:** Under `python -`, `python -i` and `python -m cProfile`, assignments, listed calls and variables were dropped.
- **Cause:** Sources came only from `__file__`, IPython's history and `-c`.
- **Fix:** Running top-level code counts as a source, through an outline of its bytecode if it has no text. At Python's prompt, an audit
  hook records each statement, and readline's history supplies earlier ones.
- **Tests:** `script_without_source_loses_changes.py`; `test_code_from_standard_input`.
- **Cost:** At Python's prompt only, the hook slows every audited call, such as `id`. Not measured.

## Given up

Statements that a pipe gave to `python -i` before `import caravel` leave no record: the pipe is consumed, readline is not used, and their code
is freed. Their effects cannot be told from those of a package's own import. A refusal would cover every such program that imports a package
first. The case N222 of `partly_fixed_context_differs.py` is an expected failure.

Under cProfile, a function in an argument still has its own copy of the script's globals. No fix of that was tried.
