# N81: Two closures of one output lost their shared variable

- **Found by:** A model reviewer.
- **Symptom:** An accumulator's total stayed 0.
- **Cause:** cloudpickle gives each function new cells.
- **Fix:** `function_values.py` pickles the cells themselves. It also omits cloudpickle's list of imported submodules, which depended on
  the executor's history: the reader imports those that the code names.
- **Tests:** `closures_lose_shared_variable.py`; `returned_functions` in `tests/programs/value_fidelity.txt`.
- **Cost:** A reader disassembles a function that refers to a package once. Not measured.
