# N362: a worker that reached only the leader regained its task, and kept it forever

**Found by.** A model tester. It is a form of [N184](N184-worker-reaches-only-leader.md), which 0.4.0 has.

**Symptom.** The only worker gave its task up and got it again. It then kept it, also after a healthy worker had started, with no stall reason.

**Cause.** A worker reported `StoreUnreachable` once per task, because repeats counted as crashes and would have failed the run.

**Fix.** A worker repeats the report while its pool has another worker, and a repeat spends no attempt. Each repeat needs one more failed
upload attempt, whose timeout doubles, so an upload still ends if every link is only slow. The run has a stall reason meanwhile.

**Tests.** `isolated_worker_regains_and_keeps_task.py`, `test_blob_faults.py` and `test_repeated_upload_faults_spend_no_attempt`.

**Cost.** While several workers all reach only the leader, the function executes again at growing intervals, from 35 s.
Run records and task specs have a new last field, and the transition has version 4.
