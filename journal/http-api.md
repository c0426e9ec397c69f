# An HTTP API without state or secrets

## Problem

An event handler, such as that of a bucket's new tile, needed a Python process with the pipeline's code and matching packages.
Registered pipelines removed the code. `caravel serve` removes Python. It must give each token exactly its user's rights, and never run users' code.

## Tokens

| Option | Why not, or why |
|---|---|
| The server holds an admin's file, checks a token, and acts with `user=` | Only `submit` has `user=`. Reading, cancelling and revocation would need a second copy of the store's permission rules, and the most exposed process would hold an admin's secret. |
| The server holds the cluster secret, and derives each user's credential from a narrower token | A leaked token would not open the store's port. But a bug in the server would then leak the whole cluster. |
| **The token is the user's credential** | The server connects as that user, so the store's own checks apply, and the server has no secret. The cost: a token is as strong as the cluster file, and each token in use needs its own connections. |

The first two were rejected on paper. Clients are cached for 60 s, up to 256. A token enters that limit only after a leader has accepted it, so wrong tokens evict nobody.
The store checks the revocation at every request. A request with `?wait=` asks once more after the wait, or a token could outlive its revocation by five minutes.

## Results

The usual loader trusts the reader's own runs. Here that would let any user run code in the process that sees all tokens, so `RestrictedLoader` trusts nobody, whatever
`CARAVEL_TRUSTED_USERS` says. A failed run is described from its text, and its pickled exception is never loaded. The price is that dataclasses are refused.

A limit on the stored size is not enough. A broadcast view, an array of shape `(10**12, 0)`, and a list that holds one list ten times over twelve levels each have a tiny pickle.
So the encoders count values and bytes first. They do not look inside object arrays, and the restricted loader has no memory limit of its own: the systemd unit has `MemoryMax`.

`.npy` drops a mask without an error, so an array with masked elements is refused in that form.

## Figures

`python -m benchmarks.http_api`, on 3 cores of a busy machine that also ran three replicas and the generator. Each submission has a key, from one of 8 users over 32 connections.

| Setting | At 200 per second: p50 / p99, ms | Highest rate per second | Server's CPU per submission at that rate, ms |
|---|---|---|---|
| The runs wait | 33 / 184, 6.1 / 24, 4.5 / 12 | 529, 763, 825 | 0.89, 0.66, 0.61 |
| A worker on the same cores executes them | 675 / 998 (187 per second), 54 / 233 (198) | 204, 232 | 1.07, 0.89 |

In the second row the server uses a quarter of a core, and the store and the worker use the rest. uvicorn's pure-Python parser therefore suffices, and httptools was not added.

| Result | Before | After |
|---|---|---|
| 10 floats as JSON | 5.0 ms | 4.5 ms |
| 1,000,000 floats as JSON | 1,567 ms | 252 ms |
| The same as `.npy` | 71 ms | 30 ms |
| 100 MB as `.npy` | 758 ms | 708 ms |

The only change was that `convert_to_builtins` converts a real array in one call, which `caravel result --json` shares. The other rows show the noise.

## Checks

- The routes are built from the OpenAPI document, and the integration tests validate the responses against it.
- openapi-spec-validator accepts the document. Schemathesis 4.32 generated 699 requests once, and found one mismatch: the schema allowed pool names that the server refuses. It now has the pattern.
- A trial of 12 kinds of results showed that data frames and datasets had no JSON form. They have one now.
- [autoscaling](autoscaling.md#under-faults) has the check under faults.

## Not done

- No limit on the time for a request's headers, which uvicorn lacks, and no rate limit per user.
- No token that is restricted to one pipeline.
