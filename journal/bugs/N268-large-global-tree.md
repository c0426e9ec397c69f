# N268: A returned node of a large global tree was detached from its parent

- **Found by:** A model tester, in the fixes of this release.
- **Symptom:** With over 1,024 nodes, the child was a copy and its parent the reader's own object.
- **Cause:** As for N261: only some of the shared objects had links.
- **Fix:** The fix of N261 makes such an output a copy.
- **Tests:** `large_global_tree_returns_detached_nodes.py`.
- **Cost:** As for N261.
