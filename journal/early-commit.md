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
