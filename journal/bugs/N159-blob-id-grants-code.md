# N159: A shared run's blob IDs gave access to its code

## Found by

A model tester, with `tests/regressions/store/blob_id_of_shared_run_grants_code.py` on 0.4.0. A model wrote the fix.

## How it showed

A user listed the environment blob ID of another user's shared run in a plan of their own, got a read token for it, and read a
password.

## Cause

A plan may list any ID without proof that the client has the bytes, and `ReadTasks` gave every reader the IDs.

## Fix

Other users get a SHA-256 of each ID, and only listed fields of a template. With `reuse=`, the client hashes the IDs of its own
graph to find the equal blobs, so reuse of a shared run works as before. The hash needs no key, since the ID is itself a SHA-256
of the content.

Binding tokens to a run would not have helped: the reader can name their own run. A user who noted an ID under 0.4.0 is stopped by the
proof of possession that [K66](K66-guess-of-literal-is-confirmed.md) added.

## Test

The script above, and `test_reader_of_a_shared_run_gets_no_blob_id_and_no_state_of_a_callable`.

## Cost

One hash per ID, only for a reader of another user's run. Not measured.

## Review of a changed test

An ordinary user now needs a token for each blob, so `test_missing_blobs.py` submits its faulty run with the operator's client. A model that
had not written the change found it as strict as before: with the read permit held across retries again, the test fails.
