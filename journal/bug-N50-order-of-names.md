# N50: Tasks saw class attributes, subclasses and module names in another order

- **Found by:** a model tester.
- **Symptom:** Bands `[4, 3, 2]` from `vars(Bands)` were `[2, 3, 4]`, and the first match in `__subclasses__()` was another class.
- **Cause:** cloudpickle sorts a class's attributes. Globals and subclasses were created in the order in which the pickler reached them. An
  executor's base class also kept the subclasses of earlier runs, and a new subclass did not invalidate a `bind`.
- **Fix:** The state has the order of each class and each whole namespace, and `definition_order.py` restores it. Subclasses are moved by
  assigning their `__bases__`. A function that names `__subclasses__` gets copies that only functions with the same classes share. Classes in
  outputs and results keep their order too. A base class that a setup function created is still shared by all functions.
- **Tests:** `class_attributes_are_reordered.py`; `order_of_names_and_subclasses` in `tests/programs/value_fidelity.txt`.
- **Still open:** The base class of a module that a setup function imports keeps the subclasses of earlier runs. A script's subclass of a
  class that a setup function defines is no subclass of the executor's class, as in 0.4.0. The cases N50 and N50_base_in_setup of
  `partly_fixed_values_differ.py` are expected failures.
- **Cost:** A function that names `__subclasses__` is pickled twice. Not measured.
