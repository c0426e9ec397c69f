# N681: A reference to `os.environb` stored every variable

- **Found by:** a model tester, as a lead. A model confirmed and fixed it.
- **Symptom:** After `from os import environb`, or with that object or its method in an argument or a global, all the client's variables were on the replicas' disks.
  A task that returned it stored the worker's.
- **Cause:** Only `os.environ` was pickled by reference.
- **Fix:** `os.environb` is too. A task reads the sent variables through it, as it does if it names `os.environb`.
- **Test:** `test_reference_to_environb_sends_only_the_named_variables` and `test_returned_environb_has_no_variables`.
- **Cost:** A variable whose name the task computes must be passed in `environment_variables`, as for `os.environ`.
