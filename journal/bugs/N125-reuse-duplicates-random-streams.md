# N125: with `reuse=`, new tasks drew the numbers of reused ones

**Found by.** A model tester, on 0.4.0.

**Symptom.** In a seeded program, ten added tasks took the positions, and so the seeds, of ten reused tasks.

**Cause.** A seed was the plan's seeds and the task's position, also where reused outputs came from other positions.

**Fix.** A reused task keeps its earlier seed, and a task whose seed would equal one of those gets an unused position
(`store/runs/seeds.py`). So a reused random task that was not durable is now also restored with the same numbers, seeded or not.

**Other options.** Mixing the source run's ID into the plan's seeds would fail those restores with `DigestMismatch`, and an edited
task would no longer draw what it draws without `reuse=`.

**Tests.** `reuse_duplicates_random_streams.py`, and `test_reused_task_is_restored_with_its_seed_and_no_new_task_has_it`.

**Cost.** Up to 28 bytes per reused task in the submission and in the run's record.
