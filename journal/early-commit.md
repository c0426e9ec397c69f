# Committing an output during its copy

A hop of the 30 MB chain cost 5.9 ms over the plain loop, and the target is 3. The executor copied and
hashed the output, and only then did the worker commit it. The commit needs only the digest.

The executor now hashes first and sends the digest with its request for an extent. The worker commits
at once, and readers, local or remote, wait for the copy. If the executor dies in between, the output
is lost and restored, as if its worker had died. To keep that rare, the commit is early only if the
extent is resident, so that the copy needs no memory. Restores and durable outputs never commit early.

`experiments/early-commit/compare_checkouts.py` alternates 15 chains of 50 hops between live clusters.
Milliseconds per hop, median (range):

| | First comparison | Second comparison |
|---|---|---|
| Plain loop | 1.76 (1.34-3.86) | 3.12 (1.13-4.71) |
| 43ccbf2 | 8.14 (7.10-11.58) | 6.99 (4.41-10.47) |
| Newer code, commit after the copy | 8.55 (7.26-10.46) | 7.10 (5.99-11.69) |
| Early commit, and the copy is hashed again | 7.86 (6.63-9.18) | |
| Early commit, no second hash | 6.33 (5.13-8.66) | |
| Early commit, second hash only if needed (chosen) | | 6.14 (3.92-8.15) |

The second hash proves that the stored bytes are the committed ones. I expected it to hide behind the
copy, but it took most of the gain. It now runs only if the value can change: the executor has another
thread, or a mutable buffer lies outside its private heap.

## Why the target is missed

Timestamps in the executor (medians, with the second hash): function 1.9 ms, serialization 0.25, hash
1.2, allocation 0.35, copy 2.6, releasing inputs 0.25, next task 0.6. A commit takes about 2 ms beside
the allocation and the copy, more than in the no-op chain, probably because all its processes have
been idle. P3 forbids starting the successor before it ends, so hash, commit and dispatch alone
exceed 3 ms on this VM.

`write_variants.py`, medians of 7 alternating chains, in two measurements:

| Write | ms per hop |
|---|---|
| Copy | 8.1, 8.0 |
| Copy and second hash in 256 KiB chunks | 9.1, 8.3 |
| Two threads copy while the first hashes | 9.1, 10.6 |
| No copy at all | 5.9, 7.8 |

The last row bounds a NumPy allocator in the arena, and keeping the input in its executor. It is still
more than 3 ms over a plain loop of 1.5 to 2.7 ms, so neither was built.

Whole runs of `single_runs.py` (200 hops, three alternating clusters, medians of three) took 1.47, 1.29
and 1.55 s, against 1.53, 1.49 and 2.15 s before. The plain loop took 0.29 to 0.53 s.

## Removed

A crash between the commit and the end of the copy lost a committed output. For a nondeterministic
task without a checkpoint, that failed the run, although only an executor had died. The commit now
follows the copy, and each 256 KiB chunk of the copy is hashed while it is in the cache. The removed
code is `experiments/early-commit/early-commit.patch`, against `0192ee4`.

No safe way to keep the overlap was found:

- Replacing the digest of an output that nobody has read would end the rule that a digest is final.
- A process that shares the executor's address space keeps the value alive after a crash, but the OOM
  killer ends both.
- `vmsplice` keeps pages alive in a pipe, but an unprivileged pipe holds 1 MiB by default.

`compare_checkouts.py`, 15 alternating chains on a noisy host, ms per hop, median (range):

| Early commit | Commit after the copy (chosen) | That, and the leader polls after each commit | Plain loop |
|---|---|---|---|
| 10.3 (6.5-12.7) | 11.2 (9.4-13.1) | 12.1 (8.7-15.0) | 3.9 (2.1-5.3) |

## The roofline of a hop

`write_variants.py` now times the write inside the executor. Medians of 7 alternating chains, ms:

| Write | Hop | Function | Write | Hop over the function |
|---|---|---|---|---|
| Copy, then hash | 14.8 | 3.4 | 6.1 | 11.4 |
| Copy and hash in chunks (chosen) | 12.2 | 3.5 | 4.0 | 8.7 |
| Three threads copy beside the hash | 11.8 | 3.9 | 3.0 | 7.9 |
| Hash only: the bound for arrays allocated in the arena | 10.6 | 3.8 | 2.3 | 6.9 |
| No copy and no hash | 8.6 | 3.7 | 0.0 | 4.9 |

With no byte touched, the hop still costs more than 3 ms. In another trace, 3.0 to 3.7 ms passed from
the executor's reply to its next task, 0.4 to 0.5 in the allocation, 0.3 in serialization and 0.6 in
mapping and releasing. A no-op hop took 1.5 to 3.1 ms in between, and 1.0 ms when the host was quiet.
Even then a hash (1.2 to 1.5 ms), that hop and those 0.9 ms exceed the target, so the allocator was
not built. Threads gain 0.5 ms for three more cores, and hash a source that can still change.
In one process, `pwrite` and non-temporal stores were within the noise of the chunked copy.
