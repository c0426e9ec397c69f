# N335: Many sets of numbers were slow to send

- **Found by:** A model tester. It was a regression of the fix of N207.
- **Symptom:** 3,000 sets of 300 integers took 10 s of the client's CPU, against 0.8 s in 0.4.0.
- **Cause:** The search for an order of insertion built each set up to 130 times.
- **Fix:** A `set` needs no search any more (N207). For a `frozenset`, the budget of insertions covers a whole pickle.
- **Tests:** `test_search_for_the_order_of_frozensets_has_one_budget`.
- **Cost:** Those sets take 1.0 s to pickle and 0.6 s to load, against 0.4 s and 0.3 s in 0.4.0. Once the budget is spent, further
  frozensets get two attempts.
