# N527: the client decodes rasters that were opened through links

**Found by.** A model tester. It is a regression; 0.4.0 doesn't have it.

**Symptom.** Each raster was read twice in full before the run.

**Cause.** `_may_have_had_name` takes each open file of the target's directory and extension for a former target of the link.

**Still open.** No fix was built, for lack of time. Dropping that test would read the wrong file after a link is changed.

**Tests.** `tests/regressions/serialization/linked_rasters_are_read_in_full.py`, an expected failure.
