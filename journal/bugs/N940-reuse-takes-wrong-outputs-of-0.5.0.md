# N940: `reuse=` takes the wrong outputs of 0.5.0

- **Found by:** the [check of the release](../release-check-0.6.md).
- **Symptom:** The program of [N444](N444-cached-context-changes.md) gives `['fast', None, None]` on 0.5.0. After the upgrade it gave
  `['fast', 'fast', 'fast']`, but with `reuse=` of the earlier run it kept the wrong values, and so did each later run that reused that one.
- **Cause:** 0.6.0 corrects what tasks compute, and `SEMANTICS_VERSION` had not been raised.
- **Fix:** It is 2. The first `reuse=` after the upgrade executes every task, with the reason `release`. `retry` and `get_output` still take earlier outputs.
- **Test:** `test_nothing_is_reused_from_a_release_that_computed_other_values[0.5.0]`. CONTRIBUTING.md now lists the steps of a release.
