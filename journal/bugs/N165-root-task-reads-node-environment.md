# N165: Under root, tasks read the nodes' environment

## Found by

A model tester, with `tests/regressions/executor/root_task_reads_node_environment.py` on 0.4.0. A model wrote the fix.

## How it showed

`/proc/PID/environ` of every node was readable.

## Cause

Isolation dropped three capabilities, and none under Landlock. The kernel also accepts `CAP_PERFMON` for read access to another
process's memory maps.

## Fix

Both modes drop every capability outside a list of twelve from the bounding set.

A model's later check found that with a namespace, an inheritable or ambient capability of the nodes came back at `execve`, which
the bounding set does not prevent. Both modes now also reduce the permitted and inheritable sets, and with them the ambient one.

## Test

The script above, and `test_task_inherits_no_capability_of_the_nodes`.

## Cost

Root's tasks can no longer create devices, configure the network or profile the machine.
