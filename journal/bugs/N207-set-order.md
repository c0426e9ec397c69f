# N207: A set of numbers iterated in another order (partly fixed)

- **Found by:** a model tester.
- **Symptom:** Counts over a global set got the labels of a list that the client had built from it.
- **Cause:** The canonical pickler inserts sorted items, and pickle inserts them in their order. Both change the order of collisions.
- **Fix:** In arguments and globals, `set_layout.py` reads the slots of a `set`. The load fills them with placeholders, and replaces each
  with its item, which reuses the deleted entry. That reproduced each of about 2,700 random sets from eleven kinds of operation, on
  Python 3.11 and 3.14. The first fix searched for an order of insertion, and failed for over half of the sets of 2,000 items.
- **Tests:** `set_order_changes_in_task.py`; `order_of_sets` in `tests/programs/shared_values.txt`.
  `test_set_of_numbers_keeps_its_order` is an expected failure.
- **Cost:** Four bytes per item. A set of a million random integers takes about 1.5 s more to pickle. See also N335.

## Given up

- **Outputs.** Their bytes are promised not to depend on set order, and equal bytes cannot load in two orders. With the layout in outputs,
  the deterministic `{int(text) * 8 for text in {"1", "5", "9", "13", "17"}}` had another digest for each hash seed. Its recomputation after
  a worker's loss would fail the run.
- **Some frozensets.** A `frozenset` cannot remove a placeholder, and a copy of a `set` gets another table. It keeps the search, which
  failed for a third of random ones.
