# N352: an upgrade split the groups of an unfinished `Bag.groupby`

**Found by.** A model tester. A model wrote the fix.

**Symptom.** A run of 0.4.0 that grouped by frozensets completed with ten groups instead of six.

**Cause.** A regression of N111's fix. `fill_buffer`, which stored plans name, applied the new routing key, so one shuffle had two routings.

**Fix.** `fill_buffer` is as in 0.4.0 again. New graphs call `fill_bag_buffer`.

**Tests.** `tests/regressions/dask_adapter/upgrade_splits_bag_groups.py`.

**Cost.** None. An unfinished run of 0.4.0 keeps that release's routing, also where it is wrong.
