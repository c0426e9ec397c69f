# K79: `map` bound an iterator's item with later globals

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** Items that share an object with the globals saw the iterator's later assignments.
- **Cause:** Any change, or an import, made `map` bind such an item again.
- **Fix:** If only names were bound again, the item is linked to the first copy of the globals.
- **Remains:** If the iterator changes an object inside the globals, such an item is still bound again, which gives the direct call's value.
  Refusing that was tried, and broke a program that is right today.
- **Tests:** `task_differs_from_direct_call.py`, case `K79`; `map_with_a_changing_iterator` in `tests/programs/task_state.txt`.
- **Cost:** None known.
