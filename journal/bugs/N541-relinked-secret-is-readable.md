# N541: A task reads a secret whose symbolic link has a new target

## Found by

A model tester. 0.4.0 has it too. A model wrote the fix.

## How it showed

After `ln -sfn` on `cluster.toml` or the S3 key file, an ordinary user's new task read the secret, and was not refused.

## Cause

The nodes hide and check only the real paths at their start.

## Fix

The launcher records the target of each hidden path that has a link. Before a task of an ordinary user, the worker checks that each still
leads there or into a hidden directory, and otherwise declines the task until the nodes restart. The executor cannot do this, since the
link may be in a hidden directory. A secret file that did not exist at the start now counts as replaced once it does.

A task that is already running can read the new target, as in K64.

## Test

`tests/regressions/cluster/relinked_secret_file_is_readable.py` and `test_user_tasks_stop_when_a_link_to_the_cluster_file_changes`.

## Cost

Three `stat` calls for each such path and each task of an ordinary user, and none without links. Not measured. After such a rotation,
a worker machine needs a restart, as after an editor's replacement.
