# N203: a task that killed workers also failed another run

**Found by.** A model tester, on 0.4.0.

**Symptom.** A harmless task ran alone, and lost its worker to the harmful one while its output uploaded.

**Cause.** It released its slots when its function returned, but the store counts a loss against it until its commit.

**Fix.** An isolated task keeps its slots through its upload, and for up to 10 s until its commit is answered.

**Tests.** `worker_killing_task_fails_other_run.py`.

**Cost.** That worker is idle during the upload of an isolated task.
