# N111: `Bag.groupby` split the groups of classes and sentinels

**Found by.** A model tester. A model wrote the fix.

**Symptom.** Two groups of 240 came back as five.

**Cause.** Dask routes an item by the token of its key. That token has cloudpickle's per-process class ID, an address, or a set's
order.

**Fix.** Both shuffles route by a converted key: the name of a script's class or function, the class name of an object that hashes
by identity, and the sorted tokens of a frozenset. Other keys keep Dask's partition.

**Tests.** `tests/regressions/dask_adapter/bag_groupby_splits_groups.py` and `tests/integration/test_dask_values.py`.

**Cost.** One Python call per item. All instances of a class that hashes by identity go to one partition. Not measured.
