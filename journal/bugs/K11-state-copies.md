# K11: An object that `__getstate__` copied was no longer shared

- **Found by:** Model testers of an earlier release, which documented it as a limit.
- **Symptom:** An append to one argument did not reach the catalog in another.
- **Cause:** The pickle held the copy, to which no link could refer.
- **Fix:** `custom_states.py` puts the attribute itself in place of a copy with identical items. With a `__setstate__`, it does so
  after that call (N320), which also covers a `__setstate__` that copies.
- **Tests:** The case K11 of `shared_data_becomes_separate_copies.py`.
  The case `K11_converted` of `partly_fixed_values_differ.py` is an expected failure. Its case K11; `states_with_copied_containers` in `tests/programs/shared_values.txt`.
- **Cost:** One comparison of each copied container. Not measured.

## Given up

A state whose items are converted or copied deeply, or whose container the loaded object holds twice. The first fix put the original in place
of a copy before `__setstate__`, and lost data (N320). After `__setstate__`, a replacement is safe only if nothing else refers to the
copy: an index that `__setstate__` builds on it would otherwise describe another list. A conversion is the class's own definition of its copy.
