# N635: a worker that was drained just after a silent leader loss dropped its outputs

- **Found by:** a model tester. 0.4.0 has it too.
- **Symptom:** It exited without a hand-over although an idle peer was healthy, and the run failed with `DigestMismatch` or repeated work.
- **Cause:** That of [N632](N632-new-leader-refuses-valid-run.md): the idle peer had not yet found the new leader, which therefore reported no peers.
- **Fix:** A worker that has left a leader with an unanswered message accepts that report only after 12 s.
- **Rejected:** A delay in the leader. It cannot tell a silent predecessor from a transfer or a restart, after which every peer reconnects at once.
- **Test:** `test_worker_waits_for_idle_peers_only_after_a_silent_leader`. The tester's script passes too, but depends on timing.
- **Cost:** After such a loss, the last worker of a pool takes up to 12 s longer to drain while it has unfinished work.
