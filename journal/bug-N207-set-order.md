# N207: A set of numbers iterated in another order (partly fixed)

- **Found by:** a model tester.
- **Symptom:** Counts over a global set got the labels of a list that the client had built from it.
- **Cause:** The canonical pickler inserts sorted items, which changes the order of collisions.
- **Fix:** In globals and large arguments, `set_layout.py` searches for an order of insertion that reproduces the original, and verifies it
  by building the set. For random integer sets it succeeded in 89 to 98% of cases up to 10 items, 46 to 95% up to 200, and under half at
  2,000. **Still open:** the other cases, small arguments, which keep pickle's order, and outputs, whose bytes must not depend on set order.
  An exact fix needs the table's size and slots, which Python lets no loader choose.
- **Tests:** `set_order_changes_in_task.py`; `test_set_of_numbers_keeps_its_order` is an expected failure.
- **Cost:** Up to 100,000 further insertions per set and capture, twice.
