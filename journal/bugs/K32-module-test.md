# K32: `"name" in sys.modules` gave the executor's answer

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** A module that the client had imported was absent.
- **Cause:** Local modules load on use.
- **Fix:** A literal name in such a test counts as an import of the function, if the client has that module. A first version
  lacked that condition, and made the executor import NumPy for a client without it; CI found that.
- **Tests:** `tested_module_is_imported` in `tests/programs/task_state.txt`. Case `K32` of `task_differs_from_direct_call.py` still fails.
- **Cost:** None known.

## Given up

The answer for a computed name, or for a module that only the executor has imported, is still the executor's. An equal answer needs equal
contents of `sys.modules`, and removing loaded modules from it was tried. Instances of their classes could then not be pickled, and a second
import of NumPy raised `ImportError`. The executor itself needs such modules, and every `import` statement reads the same dict.
