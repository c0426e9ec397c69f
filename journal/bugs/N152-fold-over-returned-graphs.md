# N152: a fold over returned graphs spilled

**Found by.** A model tester, on 0.4.0.

**Symptom.** Most tiles of such a fold went to spill files.

**Cause.** The memory budget took task indices for the depth-first order, but a returned task has a higher index than its readers. So the leader's
estimate never released its output, and the run's required size was the sum of all outputs.

**Fix.** The leader's estimate and frontier visit each returned graph directly after the task that returned it. A spec has its position in
that order, by which the worker orders deferred tasks and stored outputs.

**Failed attempt.** Ordering only by the ancestor in the plan left a recursive tree in breadth-first order. Its budget filled with leaves that
waited for deeper ones, and the run took 12 s instead of 4.5 s.

**Tests.** `fold_over_returned_graphs_spills.py` and `test_returned_task_is_ordered_by_its_position`.

**Cost.** The loads of returned graphs now wait for their readers, as other loads do. Leaders and workers keep one more entry per returned task.
