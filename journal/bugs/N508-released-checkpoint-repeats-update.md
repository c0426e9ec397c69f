# N508: on a filling store, the checkpoints of a Dask update in place were released

- **Found by:** a model tester. The fix of [N505](N505-stored-intermediates-block-outputs.md) caused it.
- **Symptom:** A worker crash failed the run, and the retry of `Client.get` began the write again.
- **Cause:** The early release covered every stored intermediate, also those whose task had read data that its successors overwrite.
- **Fix:** A commit says whether its task needs the checkpoint. Only outputs that are stored for their unverified type alone are released before the run's completion.
- **Tests:** `released_checkpoint_repeats_update_in_place.py`, `test_checkpoint_that_a_task_needs_is_not_released_early`.
- **Cost:** One field per commit.
