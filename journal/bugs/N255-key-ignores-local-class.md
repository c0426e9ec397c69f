# N255: a key ignored closures of a local class

**Found by.** A model tester. 0.4.0 has the bug too.

**Symptom.** A key returned the first run's result for another value in the closure of `__call__` or of a property, or in a base
class.

**Cause.** The fingerprint of a class that a function defines omitted special methods, properties and bases.

**Fix.** It includes them.

**Tests.** `key_ignores_closures_of_local_class.py` and `test_local_classes_repeat_only_with_equal_literals`.

**Cost.** Not measured; only keyed submissions pay it.

**Second fix.** The attributes of a lambda or a nested function, and the user's own descriptors, are compared too. Those of a global function count as globals, which
a key omits ([K30](K30-key-omits-globals.md)). Tests: the case N255 of `partly_fixed_runs_differ.py` and `test_attribute_of_a_local_function_is_compared`.
