# Independent code audit

A model that wrote none of the code read it for wrong results, hangs, leaks and permission gaps.
Each bug below was reproduced before it was fixed.

## Bugs

| Effect | Cause | Fix |
|---|---|---|
| Wrong value | The pickler interned the tuple `("dtype", "<f8")` and that NumPy dtype under one key. | The dtype's key is no tuple of strings. |
| Wrong result | A retry reused one reader of a nondeterministic task, and ran the task again for another. | Ancestors of reused outputs keep their digests and are restored. |
| Completed run unreadable | 16,400 inline outputs of 4 KiB made a reply of 67.7 MB. | The store sets the inline limit per run. |
| Hang | The spec of a join over those outputs exceeded a frame, which disconnected the worker. | The same. |
| Hang | A checkpoint read had 30 s at any size, then restarted. | The timeout grows with the size. |
| No worker starts | conda-forge's Python 3.14 has no `os.memfd_create`. | Call libc. |
| Run fails, no worker lost | A holder that was silent for 1.5 s caused a restore, and the first mismatch was final. | Readers try the holder again; the fourth mismatch is final. |
| Run fails, no worker lost | A restore that no uncommitted task needed, e.g. for a resumed worker's stale task, mismatched. | Such a restore is abandoned. |
| Run fails, no worker lost | Suspicions of workers that came back counted as workers killed by the task. | See the first verdict. |
| Output lost in a drain | A heartbeat's reply overtook the worker's own `AdoptOutputs`. | Only a heartbeat sent with no command pending confirms a drain. |
| Leader exits | A SQLite error in the history copy for a snapshot was not an `OSError`, which the sender retries. | Convert it. |
| State discarded | A snapshot manifest of another version counted as corrupt. | Refuse to start. |
| Permission gap | A user could upload under an output's ID, whose digest is not cryptographic, and submit malformed blob IDs or unbounded options. | The store refuses all three. |

The pause bug showed in a rolling-drain test that failed once, at a load average above 150. It did
not recur in 176 instrumented drains, so starvation of a holder is the likely cause, not a proven
one. An 8 s pause gave the same failure. The price of the fix is that a run whose
nondeterministic output is really lost fails about 6 s later, after three more executions.

For the retry there were two options. Recomputing every descendant of a repeated task always
succeeds, but one shared root then discards all finished work. Checking the digest keeps the reuse,
and fails only a retry that would have been inconsistent.

A late commit of a resumed worker brings no memory back: a finished run ignores it, and any local
state of a run is listed in heartbeats until the shard reports the run as finished.

## Verdicts on two test changes

**The simulator's exception for a task that resembles a worker killer was too wide.** Some exception
is needed: when four workers die while each runs only that task, nothing tells it from the cause.
But the check also accepted four suspicions of one worker that survived them all, and a wrong
suspicion must cost only a duplicate execution. The store now counts distinct workers that have sent
no command since their release. The check, now `_has_reached_loss_limit`, requires the same. It
applied in 1 of 3,200 seeds, and no seed failed.

**The narrowed aborted-upload test is right.** Amazon's reference for `AbortMultipartUpload` says that
a part in progress may still be stored, so "no part remains" is not something that one abort can
promise. The manual asks for a lifecycle rule. However, the narrowed listing would also have passed
if it were always empty, so a new test shows that it lists an open upload and that the abort closes it.

## Three findings that were fixed later

- **Unpruned history tables:** see [store-history.md](store-history.md).
- **The store trusts a client's blob receipts.** The audit judged that a false receipt stalls only that
  client's run. Wrong: a read of a missing blob held one of the worker's four read permits across all
  its retries, so another user's run waited too (`test_missing_blobs.py`). The permit is now held per
  attempt. Signed receipts were not built: they would not cover a blob that is really lost.
- **Workers with different Python minor versions.** With two workers each of 3.11 and 3.12, 20 of 20 runs
  of 40 tasks failed. Refusing one version needs an authority, and neither the store's own version nor
  the first worker to register is one. So offers and peer samples stay within a version, which also
  permits a rolling change. All 20 runs then completed, each on its own version.

# Second audit

Another model read every line of what the first one skipped: `cli/`, `dashboard/`, `client/`,
`cluster/`, `configuration/`, `graph/`, `serialization/` and `raft/{peers,messages,wire}.py`. It then
tried its suspicions on real clusters, with what an analyst has at hand: NumPy scalars, enums, SciPy
distributions, shell loops and copied project directories.

## Bugs

Each has a test. Those marked (r) were found by reading, and their tests ran only after the fix.

| Effect | Cause | Fix |
|---|---|---|
| Wrong result: 20 tasks drew 10 distinct numbers | `from random import random`, `numpy.random.rand` and `scipy.stats.norm` hold a global generator, and pickle copies its state. | Pickle those generators by name. |
| Wrong result: a sweep over 2, 3, 4, 5 ran 2, 3, 3, 5 | `submit` imported its file, and the bytecode cache compares only size and whole seconds. | Compile the source, as for a script. |
| Wrong result | An `Optional[bool]` parameter received the string `"false"`. Annotations were matched by name. | Resolve the annotation. |
| Wrong output | `result --json` merged the keys `1` and `"1"`, dropped the labels of a Series and printed `datetime64[ns]` as integers. A CSV string lost its CRLF. | Refuse the collision and keep the rest. |
| Wrong time | A run's `TZ` had no effect without `tzset`. | Call it when the environment changes. |
| An intact cluster needs `force-verify` | A copy of its directory had run and overwritten the continuity markers. | A marker of another directory counts as missing. |
| Cluster file with wrong ports | `up` chose new ports for a user's file, or for running replicas, before it failed. Without replica data it waited for the start timeout. | Check first. |
| SIGSEGV after a script's last line | A uvloop timer in the daemon thread expired after the interpreter's finalization. | Stop the loop after the last exit handler. |
| Hang until the timeout | msgspec refuses subclasses of `str`. A `numpy.str_` run name closed the shared connection at each resend. | Convert text where it is validated. |
| Hang until the timeout | An asyncio client was used on a second event loop. | Say so. |
| Run fails | cloudpickle omits the aliases and member attributes of a script's enum, and copies `dataclasses.MISSING`. | Extend the reductions. |
| `list_runs` fails | 45 runs with 6,000 long task names each made a reply of 68.5 MB. | Report 100 names per run. |
| Unintended deletion | `delete RUN --user NAME` ignored `--user`. With an unfinished run it stopped halfway (r). | Refuse both before deleting. |
| Exit code 0 without a run | The pipeline file called `sys.exit(0)`. | Report it as an error. |
| `except OSError` sees `errno=None` | The error of `Client.get` copied only `__dict__`. It could not be pickled either. | Copy slots too. |
| Signal to an unrelated process | `down` trusted the pid in a lock file on a shared mount. | Record the boot and the pid namespace. |
| Replica cannot restart (r) | `sudo caravel shard replace` made root the owner of the 0600 cluster file. | Keep the owner, and symbolic links. |
| Secret leak | `git add` took `.caravel/cluster.toml`, and `--env` needed the value in `argv` (r). | A `.gitignore`, and `--env NAME`. |
| Lost pre-vote | A `CampaignRequest` started a reply timer and has no reply, so a later request closed a healthy connection. | Start no timer. |

The crash at exit was seen once, and 300 ordinary exits did not repeat it. A C exit handler that
sleeps for 1 s, as a slow library destructor would, reproduced it at the first attempt. A plain
`atexit` handler is no fix: handlers that were registered earlier run later, and may use the client.

One marker per directory was the other option for copies. It is unsafe: a replica that moves to a
copy and back would find a valid marker for an outdated disk. A single marker that only its writer
accepts reduces each such move to a reboot, which the protocol already tolerates. The price is that
an old backup at a new path counts as unverified instead of damaged, also as after a reboot.

## Variants of input files

| File | Variants | Result |
|---|---|---|
| `cluster.toml` | 29 | 19 read correctly, 10 refused with their cause. |
| Object storage file | 27 | An empty bucket name was accepted, and is now refused. Other bucket names are taken as typed. |
| Pipeline file | 23 | An upper-case extension was refused, and now works. The 11 other refusals are invalid or empty Python. |

The dashboard's token check and HTML escaping, the escaping of terminal output, name prefixes with
SQL wildcards, and `raft/messages.py` and `raft/wire.py` showed no fault.

## Design

`cluster/administration.py` had three jobs, and is now `shard_map.py`, `users.py` and
`leader_balance.py`, on top of `shard_requests.py`. Argument conversion left `pipeline_file.py`. The
clients' `user` parameter had no caller. Of 68 pairs of similar code, the four identical ones are
parameter lists. A list of all words and function names in the source, tests and benchmarks showed
almost no informal term.

## Fixed afterwards

Four calls of a `functools.partial` that zeroes its array returned 5000, 5000, 0, 0, and in the next run
only zeros. Copies of a user's generator drew the same numbers, and `bind` did not copy a dict that a
loop then changed. See task-state.md.

The metrics endpoint served one connection at a time, so a slow client delayed `/health`. It now has a
thread per connection. At 64 it closes the oldest, since refusing the newest would keep the fault.

## Review of the changes after 43ccbf2

A second reader went through the whole diff of `src/`, and ran the executor, serialization and
code-shipping tests on Python 3.13 and 3.15. They had run only on 3.11.

| Effect | Cause | Fix |
|---|---|---|
| Other module values travel on Python 3.13 and later than on 3.11 | `LOAD_FAST_LOAD_FAST` hides the load of `self`, so `self.gain = gain` counted as a write to a global `gain`. A global that tasks write is not shipped. | The scan reads both operands. |
| On 3.15, every run imports a module with a dataclass again | Its fields hold a `sentinel` and a `frozendict`, and an unknown native type counts as changed. | Both types are known. |
| A `DeprecationWarning` at each start on 3.14 and later | `sys._clear_type_cache`. | `PyType_ClearCache`, of the stable ABI. |
| After a leader change, `wait(timeout=...)` reported that no leader had answered | The new leader restarted the watch with its full duration. | A resent watch has only its remaining time. |

`mapped_bytes.py` and the fork template needed no change.

One node had exited under overload with leader changes. The cause is still unknown. Six trials of 45 s
did not repeat it: 20 workers, 2 shards, 16 or 60 clients, outputs of 1 byte to 3 MB, cancellations,
and leaders and workers paused for up to 3 s. In four trials workers were also killed or drained.
All 1,601 results were right, and no node logged an exception. With 60 clients, 51 runs of the four
trials took over 40 s. The last two trials waited for their 25, which all finished within 3 s of the
end of the load. Most had hundreds of tasks, which fits `MAX_BURST_SLACK_S`.

Three wrong guesses:

- A TLS write after a socket error does not raise `RuntimeError` in uvloop, whose handle stays open
  until `connection_lost`. `test_worker_loop_errors.py` now checks that.
- For the same reason, `select_congestion_control` always finds a socket.
- The fork server no longer has its own session, but a task's prompt cannot stop it with `SIGTTIN`:
  the launcher's session has no terminal.

`Execution` and its listener left `executor_pool.py`, and three copies of the search for a base class
by name became `has_base_class`.

# Third audit: the worker and the benchmarks

A reader who wrote none of it read all of `worker/`, `benchmarks/` and `store/runs/`, most of
`store/leader/`, and Raft's core and driver. It found no wrong result. Each of the four bugs has a
test that failed first.

| Effect | Cause | Fix |
|---|---|---|
| A run waits forever | An `OSError` during the read of a checkpoint, such as `EMFILE` from mapping its spill file, was only logged. The fetch never ended. | The input counts as missing, and is read again. |
| A cancelled run delays the checkpoint reads of other runs | Its reads kept their buffers and window slots until their timeout: 30 s plus 4 s per MiB. | The release cancels them. |
| A relay keeps one entry of a finished run | It used a download that it had looked up before a wait, during which the run was released. | It looks the download up again. |
| Chains of 400 kB outputs spill every step, and can fill the disk | Consumed outputs were freed only from 512 KiB on. The mix draws sizes up to 60 kB or from 1 MB on, so it did not show this. | They are freed above 64 KiB. |

For the last, 8 chains of 500 steps ran on 2 workers x 4 slots, three times before and three times after,
on a loaded machine. With a limit of 100 MB, a run spilled 1,550 MB and took 1.9 to 2.9 s; now it spills
nothing and takes 1.2 to 1.5 s. With 4 GB, a worker's unevictable peak went from 929 MB to 3 MB.

`test_data_plane_stress.py` then applied random fetches, prefetches, releases, resets and evictions to
six data planes. In 400 seeds every fetch ended, and no extent, file or window slot remained.

## The benchmarks

| Finding | Change |
|---|---|
| The manual's Dask commands lacked the settings of [peers.md](peers.md). The matrix product took 1.00 s without them, 0.81 s with them and 0.83 s on 16 x 2, against Caravel's 0.80 s (two runs each). The other four ratios were 2.3 to 3.5 against the best of the three. | `--work-stealing`; the allocator settings are the default. |
| Fused Dask ran 12,300 and 13,400 no-ops/s on 10 workers. The earlier 9,900 was on 8 workers and another VM. | None in the code. |
| Dask collections checked only their last result, history lists only that they were not empty, and the fan-out only its length. | All are checked. |
| Nothing counted T4's delegations, and `attempts == 1` cannot show that T5's join ran once. | `latency` prints both counts from the workers' metrics. |
| An output that could not be hashed was an error with a finite latency. | Its latency is infinite. |
| A restart is timed from the latest fault, so one that exceeds `--fault-interval` is understated. | None: the record does not name the fault that lost a task. |

No code in `src/` recognizes a benchmark's graph, but three constants fit the mix. The nominal task
duration is its mean, `WIDE_JOIN_INPUT_COUNT` is just below its widest generated join, and at scale
1/1000 every payload fits a datagram, which no full payload does.

Wrong guesses:

- The ideal scheduler's queue order might flatter T8's ratios. For the four published seeds, size
  weights from 2 to 100 change its p99 by less than 1%.
- A deposed leader might report a newer run as finished, so that its owner forgets it. The gateway
  reports only runs that are in its history.
- A task's fork might keep a crashed executor's socket open. A fork handler closes it.

## Design

The steps of one fetch left `fetcher.py`. Memory accounting and spill verification left
`object_store.py`, and the start of executors left `executor_pool.py`. The per-task path has the same
calls. These stay:

| What | Why |
|---|---|
| The mismatch timeout counts from an output's first mismatch, not per pause | It is a replicated transition. With a reset, replicas of two releases could disagree on a run's failure during a rolling restart. It affects only a nondeterministic function without a checkpoint, whose run one lost worker can fail anyway. |
| Two thresholds for a short task | One compares a run's tasks with a commit (1 ms), the other a function with an executor's wake-up (0.2 ms). |
| `Delegate.is_for_holder` and `has_large_data` | The first keeps all tickets on the recipient, the second moves the cuts between ranges. Both are in protocol 2. |
| `encode_frame` beside `FrameEncoder` | It is one call per message instead of two, and `protocol/` cannot import `transport/`. |
| `LeaderLink`'s polled mode | It saves a worker one timer per shard. It is now a constructor argument. |
| Outputs up to 64 KiB stay until their run ends | Freeing them would add a message for nearly every task of the peak mix. |

# Third audit

A model installed a fresh clone under an account without privileges, and submitted with an issued
credential from another directory than that of `caravel up`. It compared 33 Dask computations with the
`sync` and `threads` schedulers, compared the digests of 37 kinds of output over 12 tasks each, and ran
the tutorial in a notebook kernel. The exposed secret is in [task-isolation.md](task-isolation.md).

## Bugs

Each has a test. Those marked (r) were found by reading.

| Effect | Cause | Fix |
|---|---|---|
| `to_zarr(shards=...)` succeeded and left zeros | Several Dask chunks rewrote one Zarr file. Dask's threads lose the data too, but Caravel's own error recommended `lock=False`. | Refuse a chunk boundary inside a Zarr file. |
| A `memory://` array read as zeros, and writes vanished | fsspec pickles that file system without its files. | Refuse it. |
| A corrupt ZIP file | Unpickling a `ZipStore` opens it again in mode `w`. | Refuse a writable one. |
| `open_rasterio("scene.tif")` had the client's metadata and the pixels of the worker's `scene.tif` | The path stayed relative. | Pickle it as an absolute one. |
| 12 calls of `open_rasterio(path).load()` or `open_dataset(path).load()` had 12 digests, so none could be restored | A loaded dataset keeps its file manager, with a random ID and lock tokens. | Omit the ID from outputs, and name the global locks. |
| Every slot blocked, also after a restart | A dynamic import ships all loaded local modules, and `multiprocessing` registers the script as `__mp_main__`. Each executor ran the script, which submitted the run again. | Never ship that name. Refuse a module's submission of itself (r). |
| Under Landlock, a task could truncate a replica's log (r) | A ruleset permits each access that it does not name. | Name it from ABI version 3 on. |
| A batch of blob reads could exceed SQLite's parameter limit (r) | It has the reads of all connections. | Split it. |
| `result --json` printed `"NaT"` (r), and refused `pandas.NA` | | Print `null`. |

Ordering the writes to one Zarr file was the other option. It is unsafe, because a paused worker can
repeat its read and write at any later time.

The first version dropped the manager's ID from arguments too. Each task then opened the file again, and
the sum of a netCDF file of 900 chunks took 0.53-0.67 s instead of 0.33-0.38 s. It now takes 0.34-0.35 s.

The eight Zarr exclusions of `tests/dask_suite.py` all end in `GraphError`: six write to a `MemoryStore`,
and two write parts of a shard. But those two failed only at their second write. Their first one had the
race above, and passed because it writes zeros.

## Growth

Thirty graph shapes, four commands and the dashboard's endpoints ran at two sizes, a factor of 8 apart.
These are single runs on a shared machine. Two costs grew faster than the job:

| Job | Before | After |
|---|---|---|
| 200 closures over one 2 MB array | `submit` 1.86 s, and a client of 586 MiB | 0.07 s and 189 MiB |
| Each task gets its own dict around one list of `Path` objects | `bind` 0.07 s for 150 tasks and paths, 4.7 s for 1,200 | Unchanged. The list as an argument of its own takes 0.6 s for 4,000. |

One blob for all the closures was not built: an executor would load all of them for each task. Instead each
closure becomes an argument of `operator.call`, which needs no new format. A large dict or list that
many closures hold is still copied into each.

## A cgroup memory limit

The cluster and its client ran in an emulated Linux 6.1 guest, under a cgroup v2 limit of 512 MiB and with
64 MiB of `/dev/shm`. Each of two workers chose a limit of 128 MiB. A join of twelve 60 MB outputs was
right, with one attempt per task and no OOM event. A task that allocated 900 MB was killed four times, and
its error named the signal and memory. Every node survived, and the next run completed.

## No fault found

- Mixed clusters: replicas, workers and clients of 0.2.0 and of this source, alternately on one directory.
- `store-0.2.0.tar.xz` was added at 2364121. No later commit of 0.2.0 changes a record, schema or encoding.
- The variants of a user's cluster file (29) and of the object storage file (27) behave as in the second audit.
- The changes after 43ccbf2 around fsync and rename, `sendfile`, memfd, `mmap`, uvloop and TLS.
