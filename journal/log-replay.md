# Replaying the log under changed rules

## Problem

Applying a log entry read constants of the running release: four failure limits, the log size, the
tombstone count, the number of reported functions, and twelve weights of the queue order. Retuning
one would have changed replicated state. Worse, 0.3.0 changes transitions: a commit that 0.2.1 accepted
can now be stale. A replica that replays its log under the new rules would turn a run that a client
saw complete back into a running one, and every later change index of the history file would shift.

## Options

| Option | Verdict |
|---|---|
| Require a snapshot before the upgrade | A crashed or killed replica has none, and its directory must open too. |
| Keep a frozen copy of the 0.2.1 state machine | About 1,000 lines twice, and a conversion of the whole table at the first new entry. |
| Log a "set rules" command at each election | The rules become state, which snapshots must hold. No gain over the next row. |
| **Each entry carries its rules** | Chosen: about 40 bytes per entry, not per command. |

These were compared by argument. An entry of format 1 is converted on read and gets the constants of
0.2.1. Most old behavior then needs no branch: a commit without an epoch matches any epoch, and a worker
ID without a CPU type matches every other. Six conditions on `rules.version` remain.

The queue order was removed from the run record instead of being parameterized: no result depends on it.

## Check

The simulator of 0.2.1 wrote its logs with a checksum, after each entry, of the statuses, epochs, owners,
counters, digests and holders. All 32,714 entries of 600 seeds replay to the same checksums. 22 further
seeds, chosen for their mismatches, lost workers and restores, are a fixture. Another test multiplies every public
numeric constant of `protocol/limits.py` and `store/` and compares the encoded snapshots after each entry.
