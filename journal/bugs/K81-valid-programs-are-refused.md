# K81: Programs whose direct call works were refused

- **Found by:** Model testers of an earlier release.
- **Symptom:** `submit` refused a global from `numpy.frompyfunc` and msgspec's codecs. A task that picks its own generator from a list that
  several tasks take fails with `SharedGeneratorError`.
- **Cause:** The first two have no pickle. The check of generators sees only one task.
- **Fix:** `native_callables.py` rebuilds a ufunc or a codec from its function and options. Change detection follows those functions.
- **Tests:** `ufuncs_and_codecs` in `tests/programs/shared_values.txt`; `valid_programs_are_refused.py`, whose case `generator_list` is an
  expected failure.
- **Cost:** A state's snapshot visits each ufunc. Not measured.

## Given up

Built: no check for the distinct generators of a list that is an argument. The script's three tasks then drew the right numbers. But six tasks
that take `generators[index % 3]` returned only three distinct numbers, without an error.

One generator of a shared list. In a direct program, two tasks that draw from one generator continue its stream, and that value cannot be
had in parallel. A task that draws from `generators[index]` has the same input, and changes it in the same way, whether or not another
task picks the same `index`. So no check within a task can accept the one program and refuse the other. Comparing the draws of all tasks
in the store would come too late, since the first task's output is committed and read by then, and it would be a new feature. The error
names the form that works: pass `generators[index]` to `bind`.
