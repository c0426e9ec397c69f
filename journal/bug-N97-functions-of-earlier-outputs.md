# N97: `get_output` omitted the modules of functions

- **Found by:** a model tester.
- **Symptom:** A reader of an earlier output with a local module's function failed, although the client had imported the module.
- **Cause:** A run's metadata listed only its classes.
- **Fix:** It also lists the globals of local modules that its outputs may name, and `get_output` sends those of imported modules. Other
  users do not get the list. Runs of 0.4.0 have none, so `get_output` searches the pickles of their smallest outputs, up to 64 MiB in
  total, for the names of local functions.
- **Tests:** `get_output_omits_the_modules_of_functions.py`; `earlier_output_omits_local_functions.py`, whose case `--large` is an
  expected failure.
- **Cost:** A few bytes of metadata per such global. A client with local modules downloads up to 64 MiB once per earlier run.
- **Still open:** Larger outputs of an earlier run. Their reader fails with a `SerializationError` that names the module. A search would
  download data that `get_output` exists to leave on the cluster, and blobs cannot be read in part. No other fix was tried.
