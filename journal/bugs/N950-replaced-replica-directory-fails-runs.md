# N950: an erased replica fails the runs of workers in its cluster directory

- **Found by:** a model, with `campaign --automated --partitions`, seed 6112 on 056c964c, while its workers still used the replicas' cluster directory.
- **Symptom:** After a fault had replaced the directory of one replica, 8 runs of an issued user failed with `PermissionDeniedError`: "has been replaced, so task code can read it; restart the nodes". Workers that started later ran tasks again.
- **Cause:** The refusal of [N163](N163-recreated-replica-directory.md). The kernel detaches the mount that hides a directory once that is removed. security.md says so, but reliability.md lists an empty disk as a fault that fails no run.
- **Not fixed.** Nothing is lost or leaked, and `retry` works after the restart. It needs workers and replicas in one cluster directory, as with `caravel up`. The run could wait instead, or the worker could restart itself.
