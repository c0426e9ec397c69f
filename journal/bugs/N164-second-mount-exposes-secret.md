# N164: A second mount exposed the cluster secret

## Found by

A model tester, with `tests/regressions/executor/second_mount_exposes_cluster_secret.py` on 0.4.0. A model wrote the fix.

## How it showed

A task read `cluster.toml` through a bind mount of its parent directory.

## Cause

Only the real path of each secret was hidden.

## Fix

Each start of the fork server reads `mountinfo`, and hides every other path under which the same device shows a hidden path or a
part of it. `samefile` confirms each candidate, because another mount may cover it. The launcher restarts the fork server when a
new mount adds such a path.

## Test

The script above, and `test_second_mount_of_a_hidden_path_is_hidden`: a parent, the directory and a part of it, early and late,
with a namespace and with Landlock.

## Cost

One read of `mountinfo` per start of the fork server and per new mount.

## Limits

An overlay or a network mount of the same files has another device, and is not found.

## Given up

A mount that is made while the nodes run reaches the executors that already exist, if the host's mounts are shared.
`tests/regressions/executor/later_mount_exposes_cluster_file.py` shows it, as an expected failure.

Built: private instead of slave propagation in the executors' namespace. The script passed. But the kernel propagates all mounts or
none: a client's next task listed a newly mounted data directory as empty, without an error. By mount_namespaces(7), a volume that
the operator unmounts would also stay mounted there. Covering the new path afterwards would not stop a task that polls.
