# N120: a partition made a producer recompute without end

**Found by.** A model tester, on 0.4.0.

**Symptom.** A reader's worker could reach no other worker, and was too small for the producer. The producer ran 166 times in 90 s
on the large worker, and the run never ended.

**Cause.** The only remedy for an unreachable input was a restore on the reporter, and successful restores had no bound.

**Fix.** If a reader reports an output that was already restored, and its holder is live, the next restore is durable: the worker
uploads it, the commit records `is_stored`, and readers get it from the store. That covers every reason for which the reporter
cannot run the producer, and a holder that cannot serve its copy.

**Tests.** `worker_partition_recomputes_large_task_forever.py`, and
`test_second_restore_is_stored_if_its_reader_cannot_reach_a_live_holder`.

**Cost.** One upload of such an output, which then stays until its run completes. It is a transition of version 4.
