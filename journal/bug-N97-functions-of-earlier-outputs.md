# N97: `get_output` omitted the modules of functions

- **Found by:** a model tester.
- **Symptom:** A reader of an earlier output with a local module's function failed, although the client had imported the module.
- **Cause:** A run's metadata listed only its classes.
- **Fix:** It also lists the globals of local modules that its outputs may name, and `get_output` sends those of imported modules. Other
  users do not get the list. Runs of 0.4.0 have none.
- **Tests:** `get_output_omits_the_modules_of_functions.py`.
- **Cost:** A few bytes of metadata per such global.
