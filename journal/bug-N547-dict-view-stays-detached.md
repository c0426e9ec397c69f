# N547: some views of a dict miss a task's additions

**Found by.** A model tester. 0.4.0 has it too. These are the remaining forms of N370.

**Symptom.** `keys()` or `values()` lacked an item that the task added, if the view was a global and its dict an argument, or the dict
was a `defaultdict`, an `OrderedDict`, a `Counter` or `vars(object)`.

**Cause.** `reduce_partial_view` attaches a view only to a plain dict that the arguments send. Otherwise it is a copy.

**Still open.** No fix was built, for lack of time. Attaching every view would send the other half of its mapping, which was N265.

**Tests.** `tests/regressions/state/dict_view_stays_detached.py`, an expected failure.
