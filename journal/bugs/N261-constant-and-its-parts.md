# N261: A returned constant lost what it shared with the rest of its output

- **Found by:** A model tester, in the fixes of this release.
- **Symptom:** After `return MODEL, MODEL.weights`, the reader had its own `MODEL` and a copy of the list. The same held for a function and
  a global that it reads.
- **Cause:** The fix of N58 linked the constant, but not the objects inside it.
- **Fix:** If the rest of an output holds an object or memory that a link would replace, the whole output is a copy, as in 0.4.0. Two
  constants that share an object, of which the reader has only one, are still separated.
- **Tests:** `returned_constant_splits_shared_objects.py`.
- **Cost:** Two traversals of an output that has links and is more than one constant. Not measured.
