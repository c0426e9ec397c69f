# N30: an old user file read another shard

**Found by.** A model tester, on real processes.

**Symptom.** After another shard had reused a retired address, a completed run "did not exist".

**Cause.** See N26.

**Fix.** As N26. The refusal counts as a failed connection, not as an authentication error, so a file works while it names one right
replica.

**Tests.** `old_file_reaches_other_shard.py`, `test_address_list_with_a_majority_of_other_shards_reaches_its_own` in
`tests/integration/test_operator_procedures.py`.

**Cost.** None.
