# One corrupt tile does not cost the map

## Problem

`finish_branches` kept the other branches of a failed run, but a mosaic depends on every tile. A `try` inside the task covers neither a hang nor a crash.
And a retry should repeat only the bad tile, although the other 499 outputs were in memory and are gone when the run ends.

## Who commits the failure

| Option | Verdict |
|---|---|
| The executor returns the value after its last attempt | It covers no timeout, crash or lost worker, and only the store knows which attempt is the last. |
| The state machine commits a value that it builds | Log application would have to write a pickle, byte for byte in every release. The successors would have no committer to place them, and the leader's hints would miss the commit. |
| The state machine marks the task, and the next owner commits the value without running it | Chosen. It costs one more offer. Commit, counters, placement and the loss of that owner all use the ordinary path. |

Failures that would hit every task alike still fail the run: an unserializable output, a missing package, a lost blob. An empty map with 500 allowed failures would hide them.

## What a retry repeats

| Option | Verdict |
|---|---|
| Nothing is saved | The retry restores the 499 from their lineage, which is the whole run again. |
| `allow_failure` implies `checkpoint` | Every run would send every tile through the store, although almost none fails. |
| A save is a restore with `is_durable` | It would execute each function twice. |
| The reader of a failure uploads its other inputs | One link carries all, and the failed task's own inputs are not covered. |
| When a task that depends on a failure becomes ready, the holders of its other inputs upload them | Chosen. A run without a failure pays one test of an empty dict per commit. |

Saving is best effort, since a retry can still restore a missing input. So a lost holder or a full store cannot block the run's end.

500 tiles of 0.1 s and 2 MB on 4 workers of 8 slots, four times each, on a machine with a load of 50 on 32 cores:

| | No failure, s | One failure, s | Stored for the retry | The retry, s; its tasks |
|---|---|---|---|---|
| `reduce` with an arity of 8 | 1.94-2.14 | 2.08-2.19 | 42 MB | 0.28-0.36; 4 |
| One join of 500 | 2.35-2.88 | 5.46-6.75 | 998 MB | 2.28-3.28; 2 |

So a flat join with a failure waits for 1 GB to be saved, and its retry reads that back. With tasks this short, the retry is no faster than a new run.

A first draft marked tasks as tainted only when their counter reached zero. The end of a restore can also make a task ready, and a missed mark would let a retry keep a partial map.
So the commit marks a task too. `reuse=` needs the marks as well: a checkpoint that returned a graph matches by its own call, whatever failed inside that graph.
