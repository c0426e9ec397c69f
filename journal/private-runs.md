# Private runs

## Problem

In 0.2.1 every authenticated user could read every run. A second user's `caravel status` printed a literal password
from a failed task's arguments, and a token that `CalledProcessError` quoted. `caravel runs --json` had the same
text for all runs at once, because `RunInfo` holds the failure. Any replica served any blob by its ID, and
`list_tasks` gave the digests from which output IDs are built.

## Decisions

**The leader authorizes every read** in `RunQueries`, before a watch starts to wait. The API, the commands and the
dashboard have no checks of their own.

**Listing stays public.** Hiding other users' runs would break `list_runs(user=...)`, and leave a user unable to see
why the cluster is busy. The summary is built from a list of public fields, so a field added later is private.
The cost is that run names are public. Stored runs have no flag, and become private: the safe reading.

**Blob reads need a token.** The options were compared by reasoning, and only the last was built.

| Option | Outcome |
|---|---|
| Treat blob IDs as secrets | Digests of old runs were public, and an output with few possible values can be guessed. |
| The replica looks up the run | A follower can lag behind the leader that just reported completion, so the usual read would be refused and retried. Clients choose run IDs, whose last digits name the output namespace, so ownership of a run is not enough: each chunk would need the run's references from SQLite. |
| The leader signs (user, blob ID) | One HMAC per output and per chunk, and no state on the replica. Chosen. |

A token does not expire. A run's visibility never changes, and a revoked user cannot connect.

## Left open

`FindBlobs` tells an uploader whether given code or a given literal is stored. Removing that would upload large
literals again for each run. It now refuses output IDs from users.

A modified client can choose a run ID with another run's output namespace. That was tried: it could read neither that run's result nor its
tasks, and the deletion of its own run, which had an equal output, left the other's readable. By the code, it gets a token only for a digest
that one of its own tasks commits. To name another's blob, a task would have to know and forge that digest, and tasks are not isolated from
each other anyway.
