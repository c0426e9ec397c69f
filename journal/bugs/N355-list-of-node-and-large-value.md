# N355: A list with a node where an earlier list had a large array was refused

- **Found by:** A model tester.
- **Symptom:** `f.bind([node, array])` and then `f.bind([array, node])` made `submit` fail with "cannot be compared with".
- **Cause:** The second list had the `id` of the first, so `bind` compared their parts with `==`, which a node refuses for data.
- **Fix:** Nodes are compared by `id`.
- **Tests:** `list_of_a_node_and_a_large_value` in `tests/programs/shared_values.txt`.
- **Cost:** None.
