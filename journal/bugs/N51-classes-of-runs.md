# N51: A reader gave a result the class of another run

- **Found by:** Two model testers, separately.
- **Symptom:** A process without the script read two runs with other constants, and both results used the first one's. So did a task that
  took both through `get_output`.
- **Cause:** A token covers only a class's name, layout and bytecode, and one table per process mapped tokens to copies.
- **Fix:** Each read resolves tokens with its own run's definitions (`imported_classes.py`). One copy per run would have made equal
  dataclasses and enum members of two runs unequal, so classes that are equal in all that they reach still share a copy. If a copy has
  another token in the reader than in its run, `get_output` adds a `rename_classes` task that rewrites the output. Stored runs need no change.
- **Tests:** `result_gets_the_class_of_another_run.py`; `classes_of_other_runs` in `tests/programs/value_fidelity.txt`.
- **Cost:** For a run whose class names the reader already has: one pickle per class and a second load. One more task per output in the
  conflicting case. Not measured.
