# N363: While the disk of the logs is full, no node can be restarted

## Found by

A model tester. 0.4.0 has it too.

## How it showed

A killed worker never returned, so saved runs stalled, although every other directory had room.

## Cause

The launcher's own record stayed in its buffer. Each forked node closed that handler to install its own, and the flush raised.

## Fix

Closing the log file discards what the disk refuses.

## Test

`tests/regressions/store/full_log_disk_prevents_restart.py`.

## Cost

Those records are lost.
