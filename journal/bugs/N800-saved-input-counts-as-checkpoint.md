# N800: an input that was saved for a retry counts as a checkpoint

- **Found by:** a model checker, by reading `discard_computed_outputs`.
- **Symptom:** After the workers' package builds have changed, the retry of a run with an allowed failure raises `IncompatibleVersionError`, which names a "finished checkpoint" that is none. Submitting the graph again works.
- **Cause:** A temporary output that is not optional stands for a checkpoint that its function requested. Saved inputs have the same mark.
- **Not fixed:** The record needs a third kind of temporary output. Marking saved inputs as optional was not tried: a reader may hold a reference when they are released.
- **Test:** an expected failure in `tests/unit/test_saves_for_retries.py`.
