# K63: Under Landlock, a task's `chmod` exposes the secret for a moment

## Found by

A model's review of 0.3.0. This bug is open.

## How it showed

An ordinary user's task made `cluster.toml` and its directory readable. A process of another account that polled the file read it
before the launcher restored the modes. The task itself cannot open the file.

## Cause

Landlock has no right for `chmod`, `chown` or access control lists, and tasks run under the account that owns the file.

## Given up

Built: a seccomp filter that fails `chmod`, `fchmod` and `fchmodat` with any bit for the group or others. It stops the script's
call. But a filter cannot read the path, so `shutil.copy` and `shutil.copytree` of ordinary files raised `PermissionError` too.
Returning success without the change would give tasks' files wrong modes.

Only the owner's identity or a mount restricts `chmod`. The first is K61, and the second is the namespace that this host refuses.
A supervisor that performs every task's `chmod` through seccomp notifications was not built: access control lists, which `io_uring`
can set without a system call, have the same effect. The attack needs a second account on the worker's machine.

## Test

`tests/regressions/executor/chmod_exposes_secret_under_landlock.py`, an expected failure.

A model that had not written it reviewed the change that marked this test `intermittent`. It was weaker: the test could pass unnoticed, after
a fix or if the script no longer showed the bug. The mark is removed. The script now repeats its task until the other account has read the
file, for up to 60 s, instead of one task within 8 s. It showed the bug in 6 of 6 runs, three of them on one core.
