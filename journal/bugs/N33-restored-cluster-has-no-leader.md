# N33: a restored backup had no leader

**Found by.** A model tester, on real processes.

**Symptom.** After the changelog's downgrade, all three replicas counted as damaged.

**Cause.** Continuity markers outlived a stop, and contradicted the restored disks.

**Fix.** A stop marks the marker. A disk that contradicts such a marker is unverified, as after a reboot, and not damaged. Markers have new
versions, which earlier releases treat as missing, so a downgrade works too.

**Attempts and limits.** Removing the marker at each stop was rejected: a restart would then stall a shard whose third replica is down.
After a kill, the docs say to delete the markers.

**Tests.** `downgrade_backup_has_no_leader.py`, `test_stopped_cluster_resumes_from_its_backup` in
`tests/integration/test_operator_procedures.py`.

**Cost.** If all replicas are stopped and restored, the shard now serves the old state without asking, as it did after a reboot.
