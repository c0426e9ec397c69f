# N464: `bind` refused a view of a dict to which another thread adds

**Found by.** A model tester. It is a regression of the fix that keeps views attached; 0.4.0 doesn't have it.

**Symptom.** `d.items()` or a mapping proxy raised "dictionary changed size", as the dict itself does.

**Cause.** The view is pickled with its live dict. cloudpickle copied the items in one native call.

**Fix.** After that error, `retry_with_detached_views` pickles the argument or the function's state once more, with cloudpickle's copies of views.
A view stays attached if the same pickle holds its plain dict. Detaching views whenever another thread exists would have reopened the silent bug in every notebook.

**Tests.** `tests/regressions/serialization/view_of_changing_dict_is_refused.py`.

**Cost.** A second pickle after the error; not measured. In that pickle, views of other mappings can be separate copies too, as in 0.4.0.
