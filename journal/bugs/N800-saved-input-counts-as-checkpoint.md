# N800: an input that was saved for a retry counts as a checkpoint

- **Found by:** a model checker, by reading `discard_computed_outputs`.
- **Symptom:** After the workers' package builds have changed, the retry of a run with an allowed failure raises `IncompatibleVersionError`, which names a "finished checkpoint" that is none. Submitting the graph again works.
- **Cause:** A temporary output that is not optional stands for a checkpoint that its function requested. Saved inputs have the same mark.
- **Fix:** A third value of `temporary_indices`, None, marks an output that was stored without its function's request. That also covers a restore that was stored for a reader who could not fetch it.
- **Test:** `tests/unit/test_saves_for_retries.py`.
