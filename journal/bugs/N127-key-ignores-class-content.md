# N127: an idempotency key took two classes of one name as equal

**Found by.** A model tester, on 0.4.0.

**Symptom.** Another enum of the same name returned the first run's result.

**Cause.** A class was hashed by its name.

**Fix.** A class that is sent by value also counts by its layout and its enum members. One that is no global, such as the result
of `type(...)`, counts by its attributes too.

**Tests.** `idempotency_key_ignores_class_content.py`, and `test_fingerprints_are_equal_only_for_equal_graphs`.

**Cost.** A new field of a dataclass that an argument refers to makes another graph.
