# K66: A user could confirm a guess of another user's literal

## Found by

A model's review of 0.4.0. A model wrote the fix.

## How it showed

`FindBlobs` with the hash of a guessed literal told an ordinary user that another user's private run had it.

## Cause

Runs share blobs by their hash, and the hash alone was enough to ask about one. Three more requests gave the same answer: an upload
that ended without any data, a relay, and a run that listed the ID without an upload. The last also let its user read the blob.

## Fix

A replica gives an ordinary user a blob's read token once it has received and verified the content. The client keeps its tokens.

- `FindBlobs` reports, and an upload skips, only a blob whose token the user shows. Without one, a stored blob is received and hashed.
- A relay succeeds only with an upload on the same connection that succeeds.
- The leader refuses a plan without the token of each stored blob. Workers already checked those of returned graphs.

Blob IDs with the user's name in them would also hide the timing, but would change every reference that the collector counts.

## Test

`tests/regressions/store/guess_of_stored_literal_is_confirmed.py` and `tests/integration/test_blob_tokens.py`.

## Cost

Each new client of an ordinary user uploads each of its stored blobs once, where 0.4.0 skipped those that the store had. Admins and
nodes are not affected. One HMAC per blob in each upload and submission. Not measured.

## Limits

A replica does not write a large blob that it has, so a complete upload of the right guess can end sooner than that of a wrong one.
