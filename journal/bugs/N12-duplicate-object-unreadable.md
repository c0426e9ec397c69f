# N12: after a lost PUT response, an output was unreadable on a slow bucket

**Found by.** A model tester, on 0.4.0.

**Symptom.** Every read failed if a GET of the whole object took over 30 s.

**Cause.** A blob with two objects was verified in one request, under obstore's total timeout.

**Fix.** Verification reads ranges of 1 MiB, four at a time. For the parts of an upload, see N242.

**Tests.** `duplicate_object_unreadable_on_slow_bucket.py`, and `test_duplicates_are_verified_in_ranges`.

**Cost.** One request per MiB of a verified object.
