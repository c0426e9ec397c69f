# K94: checkers accepted cases that they had not verified

- **Found by:** Models' reviews of earlier releases. Another model narrowed the exemptions.
- **Cost:** One line in the leader's log per released worker. Not measured.

| Exemption | Now |
|---|---|
| P3 accepted an unready join of a failed run if any large input was unread. | A leader must also have released that input's producer, which it now logs. `test_join_may_wait_only_for_a_lost_input_of_a_failed_run` has the case without a release. The check needs the replicas' logs at the level `info`. |
| The simulator accepts the failure of a task that four lost workers ran alone. | It stays, because that is the documented rule. The count is now a literal instead of the product's constant. |
| The simulator let the product decide which stored outputs are temporary. | It asserts that none is a checkpoint or an output of the run. |

Two regression scripts have longer timeouts than their originals. Both bugs were permanent hangs, and both scripts still fail on 0.4.0.
That of N119 now also requires the other user's result. That of N199 now requires a blob before it waits for the bucket to have none.
