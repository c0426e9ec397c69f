# K59: a run's password is on the store's disks, unencrypted (given up)

**Found by.** It was known before 0.5.0, from a model's review.

**Symptom.** A password in a sent variable, or in a global that a task uses, can be read in the replicas' files until its run is
[deleted](K60-deleted-password-stays-in-log.md).

**Cause.** A saved run must finish without its client, and `retry` must run the same code, so the store keeps what the tasks need.

## Given up

No encryption by the store can hide it from a reader of that machine's disk. A shard must resume unattended after a power loss, and then give
the value to any worker that has the cluster secret. So the replicas' directories and `cluster.toml`, which lies beside them and is part
of every backup, suffice to start the shard and a worker, and to receive the password. A key that is derived from the secret would only make
the test's search fail, and would make every stored run unreadable when the secret is rotated.

The value could be protected only by a key that store machines lack, which clients and workers would have to get elsewhere. A setup function
that reads the password on the worker already gives that protection.

**Test.** The case `stored` of `password_stays_on_store_disks.py` is an expected failure.
