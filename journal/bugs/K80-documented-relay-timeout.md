# K80: the manual promised a relay timeout that did not exist

- **Found by:** a model, by reading.
- **Symptom:** docs/memory.md said that a transfer continues from another source once a relay has had no byte to forward for 8 s. No such timeout existed.
  A finding about that timeout was also still open: after a holder had stalled for 2, 10 and 45 s, it had sent 2, 8.5 and 16 copies of an output
  ([release-check-0.3.md](../release-check-0.3.md)).
- **Cause:** 64b4522 added the timeout to break cycles of relays. e36f696 made such cycles impossible and removed it, but not its sentence.
- **Fix:** 089115e corrected the manual: a relay's readers wait as long as it does. A holder that is silent is still dropped after 7 s.
- **Check:** `experiments/release-check-0.3/stalled_holder.py` now reports 2 copies after each of the three stalls, which closes that finding.
- **Test:** `test_trees_of_two_holders_form_no_relay_cycle` covers the case for which the timeout existed.
- **Cost:** None.
