# N204: a restore that fitted no worker had a wrong stall reason

**Found by.** A model tester, on 0.4.0.

**Symptom.** The reason said that outputs were being recomputed, while the run waited for a larger worker.

**Cause.** Only the needs of uncommitted tasks were compared with the workers.

**Fix.** Those of restores are compared too.

**Tests.** `restore_without_fitting_worker_has_wrong_reason.py`.

**Cost.** One pass over the assignments per status request of a run with `cpus` or `memory`.
