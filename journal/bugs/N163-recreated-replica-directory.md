# N163: A replica directory that was created again became visible

## Found by

A model tester, with `tests/regressions/executor/recreated_replica_directory_is_visible.py` on 0.4.0. A model wrote the fix.

## How it showed

After an operator removed a replica's directory in a custom cluster directory, an ordinary user's task read another user's
password from the new log.

## Cause

The kernel detaches a mount whose mount point is removed. The check before a task covered only files.

## Fix

The check covers every mount whose parent is visible. A directory's cover is read-only, so a writable one has been replaced, and
ordinary users' tasks are declined with the remedy.

Restarting the fork server instead would hide the directory again without the operator. But the existing executors would still
decline, and a run fails once every worker has declined, so it needs a new kind of failure. It was not built. Directories of
`shard init` and `shard grow` that appear later stay visible, as documented.

## Test

The script above.

## Cost

One `statvfs` per hidden directory before each task of an issued user; not measured. Those users' tasks are declined on that
machine until its nodes restart.
