# K64: A running task can read a `cluster.toml` that an editor has replaced

## Found by

A model's review of 0.3.0. This bug is open.

## How it showed

In a directory that the user named, an editor renamed a new file over `cluster.toml`. A task that was already running then read it.

## Cause

Such a directory stays visible, and a mount covers only the file. The kernel detaches that mount when the file is replaced.

## Given up

Built: hiding every cluster directory as a whole, as `.caravel` is. The script passed. But with `LocalCluster(directory=project)`,
a task's read of `project/input.txt` raised `FileNotFoundError`, and its write there failed on a read-only file system.

No fix can keep that directory usable. The editor first writes the secret to a new file of any name in it, and nothing tells that
file from a task's input. Covering the file again, or killing the tasks, after the rename would pass the script, and would not stop
a task that polls. `.caravel`, `/var/lib/caravel` and `CARAVEL_TASK_ISOLATION=required` do not have the bug.

## Test

`tests/regressions/executor/replaced_cluster_file_is_readable_in_task.py`, an expected failure.
