# N157: A cluster file was sent as package data

## Found by

A model tester, with `tests/regressions/serialization/package_data_ships_cluster_file.py` on 0.4.0. A model wrote the fix.

## How it showed

A cluster file in a local package's directory was in every replica's log, and in a scratch directory that other users' tasks could
read.

## Cause

Package data was every file that is neither hidden nor `.py`.

## Fix

Two parts. Package data omits each file that parses as a cluster file, under any name, the key files that it names, and
`node.pem`. The program then still runs. `submit` also searches the plan and all blobs for the client's own secret, as bytes and
in Base64, and refuses the run. That covers arguments, globals, variables and any other route.

The search omits the S3 key on purpose: an operator's tasks may use the same key for their own data. It does not find a secret
that the program has compressed or encoded otherwise.

## Test

The script above, and `tests/integration/test_stored_secrets.py`.

## Cost

Two substring searches over the submitted bytes. A first version used a thread, which broke `submit` in an exit handler. They took 63 ms for 100 MiB of random bytes on a busy machine.
