# N305: An unlistable source of a bind mount stopped the nodes

## Found by

A model tester who tried this release's security fixes. A model wrote the fix.

## How it showed

Under Landlock, an ordinary account could not start nodes whose directory is mounted from below a directory of mode 0711. The
first fix of N164 caused this.

## Cause

Hiding the second path needs a rule for each sibling of its ancestors, and one ancestor could not be listed.

## Fix

Such a directory gets no rules, so everything below it is denied. Leaving the second path out would have exposed the secret.

## Test

`tests/regressions/executor/unlistable_mount_source_stops_nodes.py`, which failed before the fix.

## Cost

Tasks cannot reach other data through that directory.
