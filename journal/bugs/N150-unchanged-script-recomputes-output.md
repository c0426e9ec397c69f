# N150: an unchanged script recomputed an output in every later run

**Found by.** A model tester, on 0.4.0.

**Symptom.** An intermediate value that had become a run output with `reuse=` executed again in each later run.

**Cause.** Only the hidden `save_output` task had the stored copy, and the next comparison did not match that task.

**Fix.** The client marks the copied task as a checkpoint, so its restore is stored ([N143](N143-added-checkpoint-is-not-stored.md)).
`save_output` stays, since a run's outputs must be durable when they commit.

**Tests.** `unchanged_script_recomputes_reused_run_output.py`.

**Cost.** A second upload of that value. Equal bytes share one blob.
