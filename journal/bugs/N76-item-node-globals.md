# N76: `node[key]` kept the globals of its first use

- **Found by:** A model tester.
- **Symptom:** A sweep over a global that `__getitem__` reads gave one value three times.
- **Cause:** Item nodes were cached by node and key alone.
- **Fix:** Each access binds, and returns the earlier node only if its state and context are equal.
- **Tests:** `item_node_keeps_the_globals_of_its_first_use.py`.
- **Cost:** A repeated access costs a `bind`. Not measured.
