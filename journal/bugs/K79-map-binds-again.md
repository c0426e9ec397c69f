# K79: `map` bound an iterator's item with later globals

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** Items that share an object with the globals saw the iterator's later assignments.
- **Cause:** Any change, or an import, made `map` bind such an item again.
- **Fix:** If only names were bound again, the item is linked to the first copy of the globals.
- **Tests:** `task_differs_from_direct_call.py`, case `K79`; `map_with_a_changing_iterator` in `tests/programs/task_state.txt`.
- **Cost:** None known.

## The remaining form

At the first item that shares an object with the globals, `map` takes a snapshot of each global. A later item is linked to the first copy
if the globals that hold its objects are unchanged.

The tests are the case K79 of `partly_fixed_state_differs.py`, and `map_with_an_iterator_that_changes_an_object`. The cost is a second
snapshot of the globals for such a `map`. Not measured.

## Given up

If the iterator changes the global that holds an item's object, that object may differ from the first copy's, and cannot have both contents.
Such an item is still bound again, which gives the direct call's value. So is an item with arrays, which may be views of a changed global.
Refusing them was tried, and broke a program that is right today. The case K79_same_global is an expected failure.
