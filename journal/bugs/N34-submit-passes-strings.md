# N34: `caravel submit` passed enums and dates as strings

**Found by.** A model tester, on real processes.

**Symptom.** A pipeline took the wrong branch, with exit code 0.

**Cause.** An annotation that did not resolve counted as `str`, and a partial has no globals.

**Fix.** Annotations resolve in the module of the underlying function, with its `TYPE_CHECKING` imports if needed. Aliases, `NewType` and
subclasses are converted. Anything else is refused.

**Tests.** `submit_leaves_annotated_argument_as_string.py`, `tests/unit/test_pipeline_file.py`. The case `UndefinedType` there now expects a
refusal.

**Cost.** A parameter such as `bands: list[str]`, which got a string, is refused.
