# N221: a shard with a full disk attracted every submission

**Found by.** A model tester, on 0.4.0.

**Symptom.** With one full shard and one healthy one, all submissions were refused.

**Cause.** The client chose the shard with fewer outstanding tasks, and kept it after a refusal.

**Fix.** Since [a refusal is final](N123-refused-run-executes-later.md), a run without a key moves to another shard that
answers. The client avoids the refusing one for at least 5 s.

**Tests.** `full_shard_attracts_submissions.py`, and `test_run_without_a_key_moves_to_another_shard_after_a_refusal`.

**Cost.** The run's blobs are uploaded again. A user at one shard's admission limit now fills the others too.
