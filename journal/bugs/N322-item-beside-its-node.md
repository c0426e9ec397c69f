# N322: A call that took a node and its item evaluated the item again

- **Found by:** A model tester. It was a regression of the fix of K15.
- **Symptom:** `f.bind(plan, plan["generators"][index])` failed with `SharedGeneratorError`, and a user's `__getitem__` read the globals of
  the later `bind`.
- **Cause:** `bind` replaced the item's node with a lookup in the container, inside the reading task.
- **Fix:** The item stays a task and an input. `select_shared_item` takes the container's own object instead only through dicts, lists,
  tuples and NumPy arrays, and only if the task has no shared generator.
- **Tests:** `items_beside_their_node` in `tests/programs/shared_values.txt`.
- **Cost:** The item is loaded twice, as in 0.4.0.
