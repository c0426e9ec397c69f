# K48: tasks that waited for their own submissions occupied every slot

**Found by.** A model, in an earlier release's checks. A model tester reproduced it. A model wrote the fix.

**Symptom.** The run never ended. `caravel status` gave the reason.

**Cause.** A task kept its slot while it waited.

**Fix.** A client inside a task asks for its run's state every second. When the leader reports that deadlock, the task releases
its slot.

**Rejected.** Releasing the slot at every wait would start all outer tasks at once, each with an executor. Raising would fail
programs that another worker or a long task's end unblocks.

**Tests.** The `K48` case of `tests/regressions/worker/run_never_ends.py`, and
`test_tasks_that_wait_for_their_own_submissions_release_their_slots`, which replaces a test of the stall's report.

**Cost.** A few seconds before each release. The task then finishes without a slot, so its worker can exceed its CPU and memory
reservations.

**What remains.** A task that runs in isolation after crashes keeps its slot, and so does one that polls `get_status` or waits in
a child process.
