# N717: a run with a large literal stays on a shard with one full and one dead replica (open)

- **Found by:** a model tester, on real processes. 0.4.0 has it too.
- **Symptom:** As in [N655](N655-full-shard-blocks-large-submission.md): `submit` times out beside an empty shard. Nothing is saved.
- **Cause:** The client moves only once a majority has refused the upload for lack of space.
- **Test:** A case of `tests/unit/test_full_shard_detection.py`, an expected failure.

## Still open

There was no time to build and test a fix. After one such refusal, the client could also count the replicas that it cannot reach.
