# N714: a drain during a pause of the only peer dropped its outputs

- **Found by:** a model tester. 0.4.0 has it too.
- **Symptom:** The draining worker exited without a hand-over, and the run failed with `DigestMismatch`, although the peer returned after 3 s.
- **Cause:** The leader reported no peers from the moment of its suspicion.
- **Fix:** For 12 s after any suspicion, it tells draining workers that they have peers.
- **Test:** `test_drain_waits_for_a_peer_that_has_just_been_suspected`. The tester's script passes too.
- **Cost:** After a suspicion, the last worker of a pool takes up to 12 s longer to drain while it has unfinished work.
