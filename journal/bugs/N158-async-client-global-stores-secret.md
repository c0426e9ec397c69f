# N158: A global `AsyncClient` stored the cluster secret

## Found by

A model tester, with `tests/regressions/serialization/async_client_global_stores_secret.py` on 0.4.0. A model wrote the fix.

## How it showed

A task mentioned an `AsyncClient` that had not connected yet. The raw secret was then in every replica's log.

## Cause

Nothing forbade pickling it. A blocking `Client` was refused only because of its event loop.

## Fix

`AsyncClient.__reduce__` raises, so it is an unavailable global like `Client`, and only a task that uses it fails. The search of
[N157](N157-package-data-has-cluster-file.md) refuses the secret on any other route.

The first plan was to raise in `Credentials.__reduce__`. The benchmarks pass credentials to their own process pools, which is
legitimate.

## Test

The script above, and `tests/integration/test_stored_secrets.py`.

## Cost

None beyond N157.
