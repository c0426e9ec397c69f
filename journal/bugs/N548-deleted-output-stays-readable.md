# N548: `run_sequential` reads the output of a deleted run

## Found by

A model tester. 0.4.0 has it too. A model wrote the fix.

## How it showed

A `get_output` node still gave its value after the run's deletion, if another run held the blob. Otherwise the read failed after 30 s
with `ClusterUnavailableError`.

## Cause

The download presented the blob's token, and never asked for the run.

## Fix

It first asks the leader, and is interrupted by a deletion, as the download of `result` is. Without a leader it proceeds.

## Limits

The check is in the client. A token does not expire ([private runs](../private-runs.md)), so a modified client can read a blob that it could
read before, for as long as another run holds it. An output of at most 512 bytes is already in the node.

## Test

`test_sequential_run_reads_no_output_of_a_deleted_run`.

## Cost

One connection and one request to the leader for each such download. Not measured.
