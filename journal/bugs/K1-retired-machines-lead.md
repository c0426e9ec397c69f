# K1: retired machines can act as their old shard (given up)

**Found by.** It was known before 0.5.0.

**Symptom.** If all machines of an old membership run, two have lost data, all have old cluster files and no current replica reaches them,
they serve clients with equally old files.

**Cause.** They hold the same disks and files as a current shard after a power loss (retired-members.md).

**Cost.** None, since nothing changed.

## Given up

**Proof.** Let the machines A, B and C of a shard stop at time *t*, and compare two histories.

| | After *t* | Required |
|---|---|---|
| H1 | They stay off. C may lose its disk. | They serve when they boot. |
| H2 | Their disks are backed up, and they run on. Each is replaced in turn, gets its backup or, for C, an empty disk, and boots with its cluster file of *t*. No packet of another node reaches them. | They do not serve. |

At the boot, both histories have equal disks, cluster files, markers and messages. The clocks are equal too, since an outage can last as long
as three replacements, so a lease does not separate them. Any protocol therefore acts alike in both. One backup suffices if A was replaced
while it was down and C is empty (retired-members.md), and two if no disk is empty.

So the shard either serves in H2, or does not resume by itself in H1. Without an empty disk, H1 is every power loss and every documented
restore, and all machines are up with intact disks. A shard that then waits for an operator breaks the promise for which it is replicated.

**Attempt.** We built the weaker form, in which only an empty or damaged member needs the operator's explicit step: its vote counts only
after `force-verify`. That closes the history with an empty disk. But 105 of 200 simulator seeds, all within the tolerated faults, never
regained a leader, and the history without an empty disk remains. The operator would also see the same output of `caravel shard` in both
histories, and would learn to run the one command that can lose runs. We undid it.

**Tests.** In `tests/simulation/test_forked_logs.py`, `test_partitioned_retired_machines_with_old_cluster_files_elect_no_leader` is an
expected failure. `test_retired_machines_have_the_inputs_of_a_shard_after_a_power_loss` builds both histories, with and without an empty
disk, and compares the machines' bytes.
