# K30: An idempotency key does not compare globals, variables or the bodies of named functions

## Found by

Known before this release, and stated in docs/api.md. A model reviewed it.

## How it showed

A program that changes only a global gets its first run again.

## Cause

The fingerprint covers the structure of a graph and its literals.

## First attempt

The fingerprint also had the code of each function of the user, and the globals that it names. A job with another `RATE` was then
refused, as it should be. But so was the restart of an unchanged job whose task prints the global `STARTED_AT = time.time()`. The two look alike
to the client, so no rule accepts one and refuses the other. 0.5.0 kept the restart, and with it the wrong result.

## Fix

Both are now refused, since [a guard must err toward refusing](../refusing-heuristics.md). The error names the difference, and `get_run(error.run_id)` gives the restart its run.

The fingerprint is unchanged. When a submission turns out to be a repeat, `client/keyed_code.py` reads the stored run's tasks, and compares their code, globals,
setup functions, variables and library options in the form that `reuse=` uses.

| Option | Outcome |
|---|---|
| A wider fingerprint | Not built again. It has 32 bytes, so the error cannot name the global, and every first submission pays. |
| A digest of each global in the run's metadata | Not built. Readers of a shared run could test guesses of a password against it. |
| **A comparison with the stored run** | Chosen. Only a repeat pays, and nothing new is stored. |

- A deleted run has no code to compare, and no result to return.
- A run of another Python version, or of 0.5.0, is compared by its fingerprint alone. Otherwise each restart across an upgrade would be refused.
- A Dask write whose target was emptied runs again before any comparison, so a refusal does not leave that target empty.
- The directory, umask and time zone describe the machine, and a restart may be on another.
- A variable that only the client's code has read is sent, so it counts. A child process of a task could read it.

Wrong guess: the form of `reuse=` would be equal for every unchanged global. Of 28 kinds of globals, in three processes with different hash seeds, two open xarray datasets
differed in their random IDs. The comparison now omits those, as the fingerprint does, and all 28 are equal.

New refusals: none in `tests/programs`, the docs' examples or the users' cases. One test, whose task returned a global `uuid.uuid4()`.

A repeat took 3 to 8 ms before and 3 to 12 ms after for 10 tasks, and 0.7 to 1.6 s before and 1.3 to 1.9 s after for 20,000. Those are nine alternating runs each, on a busy machine.

## Tests

The case K30 of `tests/regressions/client/earlier_run_replaces_new_computation.py`, and `test_key_of_other_code_globals_or_variables_is_refused`.
