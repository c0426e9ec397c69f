# N50: Tasks saw class attributes, subclasses and module names in another order

- **Found by:** a model tester.
- **Symptom:** Bands `[4, 3, 2]` from `vars(Bands)` were `[2, 3, 4]`, and the first match in `__subclasses__()` was another class.
- **Cause:** cloudpickle sorts a class's attributes. Globals and subclasses were created in the order in which the pickler reached them. An
  executor's base class also kept the subclasses of earlier runs, and a new subclass did not invalidate a `bind`.
- **Fix:** The state has the order of each class and each whole namespace, and `definition_order.py` restores it. Subclasses are moved by
  assigning their `__bases__`. A function that names `__subclasses__` gets copies that only functions with the same classes share. Classes in
  outputs and results keep their order too. A base class that a setup function created is still shared by all functions.
- **Tests:** `class_attributes_are_reordered.py`; `order_of_names_and_subclasses` in `tests/programs/value_fidelity.txt`.
- **Cost:** A function that names `__subclasses__` is pickled twice. Not measured.

## The remaining forms

- While a function that names `__subclasses__` runs, a class that a setup function has created lists only that function's copies.
- A stored setup function has the token of each class that it assigns to a global, and an executor gives its own class that token. A script's
  subclass, an argument and another task's output then have that class. An instance in an output used to load with a copy of its class.

The tests are the cases N50 and N50_base_in_setup of `partly_fixed_values_differ.py`, and `classes_of_a_setup_function` in
`tests/programs/task_state.txt`. `StoredSetup` has a new last field, and outputs with such instances have new bytes. As with a script's
classes, another user's shared run does not provide them. The time was not measured.
