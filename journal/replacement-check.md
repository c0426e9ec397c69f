# An independent check of replacements and recovery

The checker wrote none of the checked code, but did write the fixes below.

## Promises

| Source | Promise |
|---|---|
| P1, P4 | A confirmed run is found, becomes final and keeps its outputs. Its status only moves forward. |
| P2, P3 | All readers get the same bytes of a task, also across replaced outputs, returned graphs and retries. No task is ready before its inputs are committed. |
| P5 | Retired machines, alone or together, confirm no run and take no successor's address. |
| deployment.md | A replacement survives a leader kill, a reboot, a power failure, a second lost disk, a reused or wrong address and a repeated command. A shard grows to 5. Clients with an old file follow. |
| deployment.md | While the others are `leader` or `follower`, a replica can be taken away. A stalled shard names the remedy. |
| reliability.md | One faulty worker fails no run. A lost worker spends no retry. An unread output is replaced. |
| stored-formats.md | Directories of 0.2.1 open with their unfinished runs, and the machines that it retired stay retired. |

## Method

`experiments/replacement-check/operate.py` follows deployment.md with the `caravel` command. It shares no code with
the fault harness. Each machine has its own directory, cluster file and `/dev/shm`; the harness's members share all
three. The worker and the client keep the first cluster file. Each blob check is prolonged by 1.5 s, so that faults
land between promotion and removal. Three client threads record every run ID, status and result, and a new client
finally rereads every confirmed run. Machines are separated by SIGSTOP, not by dropped packets.

```sh
PREVIOUS_PYTHON=python-with-0.2.1 python experiments/replacement-check/operate.py /var/tmp/check 2 \
    replace_all upgrade_cluster replace_with_fault delete_files_in_turn boot_retired_alone
```

| Check | Count | Result |
|---|---|---|
| Operator sequences | 11, with 4,540 confirmed runs | No lost run, wrong byte, earlier status or client error |
| Faults during a change of members | 51: 11 before the successor started, 10 after its start, 30 after its promotion | Each change finished |
| Variants of the command | 15 at the same address, 9 interrupted and repeated, 7 with `--lost`, 5 after a power failure, 3 growths, 4 pairs at once, 3 second losses with their address | Finding 5 |
| Partial directory losses, each as soon as health was reported | 20 | No loss |
| Upgrades after SIGKILL of 0.2.1 under load | 5, of which 3 during a replacement | All runs completed |
| Control: retired machines under 0.2.1 | 1 | The check finds a lost run |
| Harness campaign with partitions, after the fixes | 576 runs, 40 faults | No violation |
| Random runs with expansions, losses and retries, on the state machine | 3,000 before the fix, 6,000 after | 6 failures (finding 1), then none |
| Variants of the cluster file | 29 | 18 read correctly, 10 refused with the cause or position; 1 failed in the check's own `print` |

Four more sequences were discarded and repeated. In three the source tree changed under the running cluster. The
fourth repeated `shard replace` with a new address before the earlier replacement had ended, which is refused.

Other examples passed: replacements of unread outputs by much smaller or larger ones; inputs of 16 joins whose holders
are killed, paused or drained; 11 pairs of similar graphs under one idempotency key; listing 2,500 runs while half are cancelled;
moved, linked and twice-copied directories; paused executors; the memory of a restored loop of returned graphs.

## Findings

Each has a test that fails without its fix. Findings 1 and 2 came from reading the code, not from random faults.

1. **A retry could stop the store.** If a task that returned a graph had read the mismatched output, the retry
   discarded it but kept its successors' outputs: in the expanded graph it has no successors. They became ready
   without an input, and the replica exited. The simulator has no retries, so
   `tests/unit/test_retry_generations.py` now checks the sources of every output across random ones.
2. **A replica was healthy after its WAL, history or snapshot was deleted while it ran.** Health now checks those
   paths. Exiting was the alternative; it would also end the last copy if all replicas lost their files at once.
3. **A replica was healthy because another one answered at its address**, after `shard replace` with an alias of a
   member's host. The correction was then refused as "still running". Probes now compare the indices. The other
   replica's answer still serves to find the shard, because with one spare machine every old address changes its index.
4. **Workers without a mount failed runs with the default 2 retries**, in 2 of 9 scenarios. Restores shared the first
   execution's retries; each now has its own. And while the good workers restarted, every retry returned to the bad one;
   it now waits up to 10 s after a disconnect. That also delays the failure of a task that every connected worker has failed.
5. **After a second loss, `shard replace` failed with the advice to run `shard replace`**, and called a running
   replica unreachable. It now names the old machine that must start.

## The deviations from the design

- *A leaving member completes no majority, and its successor may answer for it.* No counterexample was found. The
  price is that a shard of 3 stalls on any further fault during a replacement, which deployment.md now says.
- *Members of 0.2.1 keep their IDs, and the address is part of the identity.* Retired directories formed no quorum,
  alone or beside the upgrade. Those of a replacement at the same address were not booted.
- A member declared lost counts as damaged until its removal. A second lost disk before then needs `force-verify`,
  even after the successor's promotion. This is from reading; deployment.md promised more, and is corrected.

## Changes to existing tests since 0.2.1

| Change | Verdict |
|---|---|
| `raft_scenario`: a timeout per membership step | Weaker: it had no overall bound. The single 30 s timeout is back, and 3,000 seeds pass. |
| `raft_scenario`: no proposal while a follower lags | As strict. It applies only while members change, which the old scenario lacked. |
| `replica_faults`: no rollback while a retired disk is damaged | As strict, for the same reason. The docs forbid that restore. |
| `check_blobs`, `test_file_corruption`, `test_empty_replicas_at_new_addresses` | As strict or stricter: retired disks do not count, the fingerprint is compared, and members are ordered by ID. |
| The simulator's P2 check | A digest may change only until a successor is ready, and never a durable one. That is the new rule, and every read is still checked. |
| `test_run_table`, the ported seeded bugs, failpoints, `test_fair_sharing` | Equivalent under the new interfaces. |

## Not fixed

- With `retries=0`, a `FileNotFoundError` on one worker fails the run. The store cannot tell it from the user's error,
  and another execution would break that option's meaning.
- An unread output is not replaced if its recomputation returns a graph instead of a value. The run fails with `DigestMismatch`.
- Health does not notice a WAL or snapshot that is overwritten in place while its replica runs. The next start does.
- Under a small `ulimit -v` or `ulimit -f`, a worker failed to start with only the errno.
