# N655: a run with a large literal did not leave a full shard

- **Found by:** a model tester. 0.4.0 has it too. The fix of [N221](N221-full-shard-attracts-submissions.md) missed it.
- **Symptom:** With one full and one empty shard, `submit` of a graph with code or a literal above 32 KiB could raise `ClusterUnavailableError` at its timeout.
- **Cause:** The upload precedes the admission, and the client repeated a refused upload to the same shard.
- **Fix:** A refusal says whether the disk is full. Once a majority has said so and another shard answers, a run without a key moves, also one with `reuse=`.
- **Test:** `full_shard_blocks_large_submission.py`.
- **Cost:** `RequestRefused` has a new last field, and each such upload has one more task in the client's event loop. Not measured.
