# N58: A returned constant or function was a copy in the next task

- **Found by:** a model tester.
- **Symptom:** `FLOOD_RISKS.get(land_cover)` missed for a returned `WATER`, and a returned script function kept the globals of its producer.
- **Cause:** An output named only stateless sentinels. It copied every other object, and froze a function's globals.
- **Fix:** `bind` names the instances in a function's state, and passes the names to successors with their identities, so a global that is
  assigned again gets another name. An output has name, digest and content, and a reader takes its own object if the digest is equal
  (`task_state/constants.py`). A function uses the reader's globals if its producer changed no state (`function_values.py`). Matching by
  content alone would have joined distinct equal objects, and matching by a global's name would have joined the objects of a loop. Still
  copies: plain lists and dicts, instances with their own pickle, instances beyond the first 1,024, and a constant that its producer had only
  as an argument.
- **Tests:** `returned_constant_is_not_the_readers_global.py`; `returned_constants` and `returned_functions` in
  `tests/programs/value_fidelity.txt`.
  The case N58 of `partly_fixed_values_differ.py` is an expected failure for a form that remains.
- **Cost:** A returned constant is pickled twice, and once more by a reader that has it. Its output is stored durably. A script function
  that a task uses as a value is now sent, with its globals, to that task's descendants, as a local module's already was. Not measured.

## Given up

Plain lists and dicts. The attempt named them as it names instances. A name must stand for one object, so each new list in a loop such as
`BANDS = [...]` gave the successors another set of constants, and made `bind` capture their globals again. With a random forest among those,
200 iterations did not finish in 200 s, against 3 s. The other forms were not tried again.
