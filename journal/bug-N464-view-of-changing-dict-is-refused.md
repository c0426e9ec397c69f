# N464: `bind` refuses a view of a dict to which another thread adds

## Found by

A model tester. It is a regression of the fix that keeps views attached; 0.4.0 doesn't have it.

## How it showed

`d.items()` or a mapping proxy raised "dictionary changed size", as the dict itself does.

## Cause

The view is pickled with its live dict. cloudpickle copied the items in one native call.

## Still open

No fix has been tried. Detaching the view whenever another thread exists would reopen the silent bug in every notebook.

## Test

`tests/regressions/values/view_of_changing_dict_is_refused.py`, an expected failure.
