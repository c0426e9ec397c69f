# N97: `get_output` omitted the modules of functions

- **Found by:** a model tester.
- **Symptom:** A reader of an earlier output with a local module's function failed, although the client had imported the module.
- **Cause:** A run's metadata listed only its classes.
- **Fix:** It also lists the globals of local modules that its outputs may name, and `get_output` sends those of imported modules. Other
  users do not get the list. Runs of 0.4.0 have none, so `get_output` searches the pickles of their smallest outputs, up to 64 MiB in
  total, for the names of local functions. Of 64 further outputs it searches the first MiB, which holds the pickle of a value whose bulk is arrays or bytes.
- **Tests:** `get_output_omits_the_modules_of_functions.py`; `earlier_output_omits_local_functions.py`, whose case `--late` is an
  expected failure.
- **Cost:** A few bytes of metadata per such global. A client with local modules downloads up to 128 MiB once per earlier run.

## Given up

A function that only later bytes name is not found. Its reader fails with a `SerializationError` that names the module.

**Attempt.** The partial reads above closed the earlier test, but not an output whose pickle is itself large, nor a function that only the 65th large output has.
A run of 0.4.0 records its functions nowhere but in those pickles, so only reading all of them is complete. Every client that has imported any local module would then
download a whole result in `get_output`, which exists to leave it on the cluster and read none of it in 0.4.0.
