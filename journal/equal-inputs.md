# Equal inputs move once and load once

Figures are from single runs on three cores of a machine that other tests saturated, unless a section says otherwise. So most are CPU times.

## A shared input was unpickled for each task

200 tasks of 50 ms read one output, a table of 50,000 records (3 MB), on four slots. They took 11.2 s, against 3.1 s with a `functools.cache` loader, and now take 3.9 s against 2.8 s.
Executors already kept slow [literal arguments](shared-model.md), so outputs with several readers now use that cache, keyed by run, function and digest.

| For this table | CPU time |
|---|---|
| A load | 105 ms |
| A load without the garbage collector; not adopted, since `__setstate__` is the user's code | 82 ms |
| Its snapshot, one object at a time | 500 ms |
| Its snapshot, one level of small containers at a time | 98 ms, while a load took 70 |
| A comparison, before each task | 15 ms |

The cache loads again whenever it cannot show that a task gets what a load would give:

- **A private copy.** A mapped input ends with its task. The copy has the same alignment, so that no library computes other bits from it.
- **Generators.** A load marks those of a shared input, so that a draw fails. A cache hit marks them again.
- **Constants.** Two inputs share one copy of an ancestor's constant, through a table that lasts for one task. Such an input is not kept.
- **Native state.** A user's `__setstate__` may open a file, whose position no pickle shows. 0.5.0 kept such an argument, and its next task read from the
  wrong position. That is refused now. A library's object, such as a Polars frame, is still compared by its pickle.
- **Size.** The limit counted serialized bytes, a tenth of this table's memory. It now adds 512 bytes per container.
- **Large arrays beside a slow object.** A 30 MB raster that loads in 2 ms would have been copied and hashed for its third reader. The loads must first have cost 1 ms per MB.

Lists of instances, dicts and sets of strings, Shapely geometries and a fitted forest are kept.

**Dataframes.** Every read of a frame counted as a change: it fills `_cache` in indexes, blocks and arrays, `_sindex`, and four native fields of the block manager.
An executor now fills two of those before its snapshot, and empties the others before each comparison. Ignoring the caches instead would have let a task change what one holds.
For 50,000 rows, a comparison takes 1 ms, and a load 10 to 25 ms, or 80 to 240 ms with geometries. An index builds its hash table again in each task that looks up a label.
80 lookups in such a GeoDataFrame, on two slots, took 2.3, 2.1 and 2.3 s before, and alternately 0.7, 0.7 and 1.4 s now.

**The comparison itself** was then most of the time of the table as a global: 200 binds and 200 tasks each visited its 100,000 containers. CPU time on a saturated machine:

| Comparison | Time | |
|---|---|---|
| The references of each container | 33 ms | Still used for the first four comparisons |
| Each container's header and item table, as memory | 30 ms | Each of 150,000 views is a cache miss |
| The same ranges, gathered by `pwritev` | 11 ms | It needs a descriptor, and exists only on Unix |
| One `memcmp` per page, and the exact ranges only in a page that differs | 5 ms | Chosen. It keeps a copy of those pages. |

A page also holds reference counts and unrelated objects, so a difference is only a hint. The first version looped forever: an iterator of the comparison itself lay in a gap
of a page, and was gone when the changed pages were listed. A page that differs twice in a row is now split into its ranges.

## A global with 2,000 arrays

The guess was the 2,000 IDs in each task's description. But each executor spent 45 s on its second task. Each array had its own file and mapping, and protecting
one reads the process's mappings and descriptors, to find pinned memory. So the cost was quadratic.

| 2,000 arrays of 264 kB, in CPU time of an executor | Second task | Each later task |
|---|---|---|
| Before | 45 s | 47 ms |
| One file and one mapping for a load, one scan for that mapping, and array layouts compared as memory | 0.1 s | 3 ms |

The three changes were measured only together. 1,100 tasks now take 36 s, of which the submission of 528 MB takes 21 s. Before, 200 took 117 s.

Each task's description still listed all IDs, and the worker pinned each array for it. Now the template names one inline blob with the IDs. The worker pins them once while
the function's tasks follow each other, and sends them only to an executor that loads the function. `experiments/equal-inputs/popular_model.py global` has 500 arrays and 4,000 tasks:

| Three alternating runs | Seconds | CPU seconds of the worker and the replicas |
|---|---|---|
| Before | 10.5, 17.9, 12.0 | 12.1, 19.6, 14.2 |
| With the list | 5.5, 4.6, 3.7 | 4.8, 3.9, 2.9 |

| Option | Outcome |
|---|---|
| Pack the arrays in the client | A sweep that changes one array would store a whole pack for each state |
| The worker reads the IDs from the function's blob, or from a stored list | A user could name a blob that the leader has not checked, and so read another user's |
| Keep the pins until the run ends | A sweep would pin the arrays of all its states |

The client's first `bind` was quadratic too: each protection read the mappings, to find a GPU's driver, which took 2 to 3.5 s of 10 to 13 s. It now reads only the descriptors.
A list of instances was also joined into one buffer four times, for 2 s, before it turned out not to be plain data.

A function with under 8 literals or 16 tasks has no list, since that would make its plan larger. A task that returns a graph offers the listed literals to the store again.

## Reporting

The worker subtracts the time at which it sent a task from the time at which the function started. So `load` includes a setup function that the executor
began before the task arrived, and costs the executor nothing. Below 1 ms it is not recorded.
A map's last task only queues behind those that fetch and load the model, so a run of 8 s was still reported as a wait for a slot. The finding now says which share of a wait that was.

## One model for many runs

40 runs of 32 tasks pass one array of 60 MB to 8 workers and 4 shards. Each run read it again on each worker, and the client copied and hashed it for each run.
One run with all 1,280 tasks takes 3.1 s.

| Step | The 40 runs | Client CPU per submission |
|---|---|---|
| Before | 19.5 s | 120 ms: 47 for SHA-256, 35 for the copy, 28 for Python's hash of it |
| Workers share the copy; a seeded XXH3 digest finds the SHA-256 of a repeated literal | 6.1 s | |
| The client keeps the bytes of a repeated argument, and compares them | 4.6, 4.9, 5.7 s | 35 ms |

With an earlier run's output instead of a literal, the 40 runs took 6.1 s before, and 2.7 s now.

**On the worker,** objects keep their keys by run, and a run translates some keys to a content key: its user and a blob ID. So pins, spilling, eviction and transfers are unchanged.

| Option | Outcome |
|---|---|
| One pseudo-run per user that owns the literals | Not built: it cannot serve outputs, whose keys have a task index |
| One object per run, on a shared buffer | Not built: the eviction queues would count its size once per run |
| One read that outlives its runs | Not built: a run would depend on another run's shard and failure handling |
| Each read belongs to one run. Others wait while its shard answers, and then read from their own. | Chosen |

- Two equal outputs of an earlier run have one blob ID. With one extent for both, a task's write to one showed in the other. So only one key of a run may claim a content.
- SHA-256 would make sharing between users safe for literals. But a fast start would reveal that another user has sent those bytes.
- Idle contents do not count in the worker's load, or an idle worker would poll its shards as a busy one does.

**In the client,** a replica already skipped a blob that it had. But concurrent submissions all found it missing, and a random majority could include the replica that
copies it 0.5 s later. An upload now waits for an equal one, and a literal keeps its majority until a shard refuses stale receipts.

Keeping the argument's snapshot would have needed no comparison, but a snapshot holds the user's array, which then could not be freed.

The client also hashed the kept bytes twice per submission, 18 ms of 40 in a profile. It now keeps their key.

## Relaying

Each worker read its copy from the store: on 64 workers, 3.8 GB through one shard's three links. Now a worker first asks the run's leader, outside the log. The first three read from the
store and report it. The others wait, and then fetch from one of those through the data plane's relay tree, under a key of the user and the blob ID. A download verifies that ID.

`popular_model.py relay` has 12 workers and 60 MB. The store sent 12 copies before, and 3 now, in each of three runs. They took 2.35 to 2.66 s and 2.04 to 2.45 s, on loopback, where no link is a limit.
The gain on real links is not measured.

| Option | Outcome |
|---|---|
| The leader names a seed worker in each spec | Not built: a worker with a spec may start its task late, or give it away |
| One reader of the store | Not built: with two or three workers, the second transfer would double the delay |
| The store's reader relays while it downloads | Not built: it would save one transfer time, but the blob client's download is not the data plane's |
| Ask for every literal | A round trip for each small or unique one. The compiler flags the templates that have a large or popular one instead. |

Every failure ends in a read from the store: a leader that is silent for 0.5 s, or three holders that fail. After 5 s, three more readers are admitted.
A paused holder that no shard suspects costs its readers 7 s, as for any output. Each shard has its own directory, so a model leaves each shard three times at most while its holders live.

## 381 MiB of literals

The mean of a chunked array in memory, on two workers. One run before the changes had these phases:

| Phase | Seconds | Bound by |
|---|---|---|
| Compiling | 0.87 | One thread: 0.35 for copies, 0.30 for SHA-256, 0.13 for Python's hash |
| Uploading | 0.78 | Three cores: two replicas each hash and write it |
| Running | 0.6 | Each worker hashes its half |

The guess was that the replicas are the problem, but the client alone was the longest phase. It now hashes large literals in up to eight threads, and finds equal ones by XXH3.
That took the whole from 2.42 and 2.51 s to 2.13 and 2.16 s. Copying into huge pages, as NumPy does, took it to 1.96, 2.08 and 2.13 s: a gain within the noise, although
the copy of 60 MB fell from 35 to 16 ms. Hashing, syncing two copies and computing in sequence takes 1.0 to 1.2 s.
On three cores of a saturated machine it takes 2.2 times that sequence. Of its 6.5 CPU seconds, the replicas' blob processes have 4, the client 1.4 and the workers 0.9.
The three phases still follow each other. Uploading while compiling would overlap the first two. The store cannot be bypassed, since a saved run must outlive its client.
[A later entry](large-literals.md) continues this.
