# N156: A run's variable turned off the isolation check

## Found by

A model tester, with `tests/regressions/executor/run_variable_disables_isolation_check.py` on 0.4.0. A model wrote the fix.

## How it showed

On a worker that could not hide `cluster.toml`, an ordinary user's run with `CARAVEL_SECRET_EXPOSURE={}` read the file instead of
being declined.

## Cause

The spawner read the guard's setting from its environment. A private template had applied the run's variables before, and had also
imported the packages that the run named.

## Fix

The fork server removes the variable and keeps its value before its first fork, so no template ever reads it. The registry also
checks the exposure before it builds a template for an ordinary user. If the secret is exposed, it ignores the request's variables
and modules, and the executor declines the task.

Refusing `CARAVEL_*` names at submission was considered. It is a deny list, and leaves variables that make a library load code.

## Test

The script above.

## Cost

One `stat` per individually hidden file for each request of a spawner. Not measured.

## Still open

Code that already runs when the file is replaced can read it: K64.
