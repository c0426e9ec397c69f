# N500: a task with `cpus` or `memory` never released them while it waited for its own submission

- **Found by:** a model tester. 0.4.0 has it too. It is a form of K48.
- **Symptom:** The run never ended, and had no `stall_reason`.
- **Cause:** The leader inferred the deadlock from counts: every slot busy, and one nested run per four slots. One task with `cpus=8` fails the second test. A
  reservation of memory, or a spare slot that is too small, fails the first.
- **Fix:** The leader asks the owners of a nested run's tasks whether any executes, also if they have free slots. A waiting task reports its run's `stall_reason` to
  its worker every second. If that run waits for slots, the worker's next task does not fit, and every slot holder there waits for a run, the task releases its slot.
- **Rejected:** Counting only the holders whose own run waits for slots. With two levels of nesting, the outer run has an executing task.
- **Tests:** `nested_run_deadlock_is_not_detected.py`, `test_waiting_tasks_release_the_cpus_and_memory_that_block_their_runs`.
- **Cost:** Per second of such a wait, one message to the worker, and a query of up to 16 workers if the run has no new commit. A worker can exceed its memory
  reservations after a release, as in K48, also if another worker would have run the nested task later.
