# N822: a pipeline's run depended on the progress of an archiving

- **Found by:** a model, by reading the code. No release had it.
- **Cause:** A pipeline's run is saved only if an active plan references its code. A finished large run kept its references until each replica had built its result, so replicas could decide differently after the pipeline's deletion.
- **Fix:** The references of the plan move to the history in the entry that ends the run.
- **Test:** `tests/unit/test_large_runs.py`.
