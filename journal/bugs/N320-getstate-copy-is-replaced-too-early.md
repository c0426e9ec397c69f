# N320: An object whose `__getstate__` copies a list lost its items

- **Found by:** A model tester. It was a regression of the fix of K11.
- **Symptom:** A scene with three tiles, which refer back to it, had none in the task. A `__setstate__` that empties its state emptied the
  list of a second object.
- **Cause:** The original list stood in for the copy, so `__setstate__` saw it incomplete in a reference cycle, or consumed it.
- **Fix:** `__setstate__` gets the copy. `set_linked_state` then replaces the attribute with the original, if it has exactly the copy's
  items and nothing else refers to it.
- **Tests:** `states_with_copied_containers` in `tests/programs/shared_values.txt`.
- **Cost:** Such a container is stored twice. The objects inside it are stored once. Not measured.
