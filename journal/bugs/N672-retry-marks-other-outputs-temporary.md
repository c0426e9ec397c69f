# N672: a retry after `DigestMismatch` marked the wrong outputs as temporary

- **Found by:** a model tester, as a lead from the code. A unit test confirmed it; it was not reproduced on real processes.
- **Symptom:** A filling store could release a checkpoint that a task needs, as in N508, or keep an intermediate after the completion.
- **Cause:** Such a retry discards returned graphs and renumbers the tasks of the others, but kept the old indices in `temporary_indices`.
- **Fix:** It renumbers those too.
- **Test:** `test_retry_keeps_the_marks_of_renumbered_temporary_outputs`.
- **Cost:** None.
