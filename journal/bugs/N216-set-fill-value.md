# N216: `np.ma.set_fill_value` made `submit` fail

- **Found by:** A model tester.
- **Symptom:** It was refused as a configuration call.
- **Cause:** Its name starts with `set_`.
- **Fix:** NumPy's and Dask's are listed as harmless.
- **Tests:** `set_fill_value_refuses_every_submit.py`.
- **Cost:** None.

## The remaining form

A call is allowed if the function is plain Python and can reach no mutable object but its arguments, and no argument mentions an imported name.
The case N216 of `partly_fixed_context_differs.py` shows it, and that a function which changes the package is still refused.

## Given up

A function that is native, decorated, or uses another module or a global object is still refused, since its bytecode proves nothing. Allowing
it would drop a real configuration silently. The error names the line and the remedy. The case N216_other_module is an expected failure.
