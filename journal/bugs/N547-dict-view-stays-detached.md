# N547: some views of a dict miss a task's additions (partly fixed)

**Found by.** A model tester. 0.4.0 has it too. These are the remaining forms of N370.

**Symptom.** `keys()` or `values()` lacked an item that the task added, if the view was a global and its dict an argument, or the dict
was a `defaultdict`, an `OrderedDict`, a `Counter` or `vars(object)`.

**Cause.** `reduce_partial_view` attached a view only to a plain dict, no path led from a global view to its dict, and pickle copies an
instance's `__dict__`.

**Fix.** A view stays attached to a dict subclass that the pickle has anyway, unless that class has pickling methods of its own, which may
hold the view. Snapshots and paths go through a global view or mapping proxy. Among the arguments, a view of a plain instance's `__dict__`
loads as a view of `vars(instance)`.

**Tests.** The case `fixed` of `tests/regressions/serialization/dict_view_stays_detached.py`, and `views_of_other_mappings` in `tests/programs/shared_values.txt`.

**Cost.** A repeated `bind` of a view now compares its dict's values too: 200 binds of the keys of a dict with 400 MB of arrays took 0.25 s,
and 0.01 s on 0.4.0. An argument with a view of a `__dict__` is pickled twice.

## Given up

The case `remaining` is the expected failure.

- **A global view of an `OrderedDict` that is an argument.** The attempt always sent the mapping with such a view. A task that only listed the
  keys of an `OrderedDict` with a generator among its values then failed with `SerializationError`. It is right today.
- **`vars(object)` itself beside its object, and its views in an output or a global.** The attempt loaded every plain instance by assigning its
  `__dict__`. That fixed the user's own classes, but a call with 300,000 instances took 13.7 s instead of 6.9 s on a busy machine, and the bytes
  of every output with an instance changed, so it was not kept. It cannot fix a `SimpleNamespace`, whose `__dict__` is read-only.
