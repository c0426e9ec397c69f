# N820: some steps of a large run are not sliced

- **Found by:** a model, with the probe in `experiments/large-runs/`, and by reading the code.
- **Measured:** With 60,000 outputs that a second run reused, replicas were blocked for up to 0.21 s of CPU on a saturated machine: in the decoding of the submission, its check, and the result's encoding and decoding.
- **Read, not measured:** The release and the deletion of stored outputs; a task with a very large number of inputs; the loss of a worker that holds an output with a million readers; the status of a large nested run
  (`_has_recent_commit`); returned graphs in a snapshot; and `load_snapshot`, which decodes each record at once.
- **Cause:** Each is one call of msgspec or SQLite, or part of a log entry's application.
- **Fix:** Results and imports need pages, and blob references a table that is written in steps. None is built.
