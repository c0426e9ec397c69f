# N165: Under root, tasks read the nodes' environment

## Found by

A model tester, with `tests/regressions/guards/root_task_reads_node_environment.py` on 0.4.0. A model wrote the fix.

## How it showed

`/proc/PID/environ` of every node was readable.

## Cause

Isolation dropped three capabilities, and none under Landlock. The kernel also accepts `CAP_PERFMON` for read access to another
process's memory maps.

## Fix

Both modes drop every capability outside a list of twelve from the bounding set.

## Test

The script above.

## Cost

Root's tasks can no longer create devices, configure the network or profile the machine.
