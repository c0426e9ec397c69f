# N531: a loaded raster could not be exported after its file was rewritten

**Found by.** A model tester. It is a regression; 0.4.0 doesn't have it.

**Symptom.** `rio.to_raster` in a task raised `SerializationError`, with the advice to load the data.

**Cause.** A loaded raster keeps its file manager, which rioxarray opens for the profile. That manager refused each use.

**Fix.** If the raster's file was replaced before it is sent, only unread pixels make its manager refuse.

**Tests.** `tests/regressions/serialization/loaded_raster_is_refused_after_rewrite.py`.

**Cost.** None was measured. [N646](N646-loaded-raster-is-refused-after-next-download.md) covers a file that is replaced later.
