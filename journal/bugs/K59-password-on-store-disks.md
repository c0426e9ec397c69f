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

## A design with such a key

Not built. It changes how a cluster is deployed and how users' files are issued, and protects nothing until all of it is in place.

1. `caravel init` writes `code.key`, which goes to worker machines and operators, but not to store machines or their backups. Task isolation hides it, as it hides `cluster.toml`.
2. A user's key is HKDF-SHA256 of that key and the user's name. `caravel user issue` puts it into the user's file.
3. The client seals each function, environment and literal of a global with `AESSIV` of `cryptography`, behind a new first byte. That mode is deterministic, so a blob keeps a content ID, and one user's runs still share it.
4. The worker opens those blobs before it passes them to an executor. The client opens them for `reuse=`, a keyed repeat and `replay_task`. The store and `retry` only copy them.
5. A blob without that byte is read as it is, so earlier stores stay readable. The key is separate from the cluster secret, so a rotation of that secret loses nothing.

Arguments and outputs stay unsealed, so pixels cost nothing, and the log grows by 17 bytes per inline blob. CPU time on one core, the median of 15 calls:

| Size | `AESSIV` | SHA-256, which each blob already gets |
|---|---|---|
| 2 kB | 3.6 µs | 2.6 µs |
| 100 kB | 102 µs | 94 µs |
| 10 MB | 14.5 ms | 9.5 ms |

Open points:

- `reuse=` of another user's shared run compares blob IDs, which would then differ.
- An existing cluster needs the key on every worker, and new user files. A client without a key must be refused, or the leak stays.
- It cannot help `caravel up`, or a store that shares its machines with workers.
- Whoever has a store machine's `cluster.toml` and can reach the running cluster can still submit a `retry` or a task as any user. So it protects disks and backups, not against a live intruder.
