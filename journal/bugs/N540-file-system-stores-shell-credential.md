# N540: An fsspec file system stored the shell's credentials

## Found by

A model tester. 0.4.0 has it too; the fix of N161 was incomplete. A model wrote the fix.

## How it showed

`FSSPEC_S3_SECRET` was on every replica after `dd.read_csv("s3://...")`, although no code of the user read it.

## Cause

fsspec copies its configuration into the `storage_options` of each instance, which its pickle has. N161 covered only the configuration.

## Fix

The pickle of a sent file system omits an option that equals the configured one and has a credential from a variable. fsspec's constructor
then takes it from the task's configuration, which has the run's or the worker's credential. Explicit options stay
([N549](N549-passed-credential-is-dropped.md)).

A task's output keeps its options, so that a returned lazy dataset still opens in a client without credentials.

## Test

`tests/regressions/serialization/file_system_object_stores_shell_credential.py` and `test_file_system_has_a_shell_credential_only_if_it_is_passed`.

## Cost

A program that relied on the leak must pass the variable, as the changelog says. One scan of the environment for each pickle of a file
system with options; not measured.
