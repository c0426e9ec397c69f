# N216: `np.ma.set_fill_value` made `submit` fail

- **Found by:** A model tester.
- **Symptom:** It was refused as a configuration call.
- **Cause:** Its name starts with `set_`.
- **Fix:** NumPy's and Dask's are listed as harmless.
- **Remains:** Other `set_` functions that change only their argument are still refused.
- **Tests:** `set_fill_value_refuses_every_submit.py`.
- **Cost:** None.
