# K31: A path from a cut or hashed `str(node)` was not refused

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** The task got a path made from the node's label.
- **Cause:** `submit` searches for the label's suffix.
- **Fix:** `str(node)` is a subclass whose slicing, splitting and `encode` raise `GraphError` in the user's code. Raising in `__str__` would
  break `print(node)`.
  `+` gives that subclass again.
- **Tests:** `task_differs_from_direct_call.py`, case `K31`, and that case of `partly_fixed_state_differs.py`.
- **Cost:** Cutting a concatenated label only to print it raises too.

## Given up

`"%s" % node`, `str.join` and an f-string around `str(node)` build an exact `str` in C, and call no method of the label. Once that is cut
or hashed, the value has no trace of the node. The only earlier hook is `__str__`, which cannot tell these calls from `print(node)` or
`print("%s" % node)`. `tests/regressions/graph/formatted_node_label_is_hashed.py` is the expected failure.
