# The cost of waking with cold caches

At 1,000 workers x 8 slots and 15,000 tasks/s, a task cost 1,250 µs in its worker and 340 µs in its
executor, and the cluster used 50 GB. The task runner needs 22 to 25 µs for a no-op task in a hot
loop. The goal was to halve both costs and reach 32 GB. **It was missed**: the worker gained about
10%, and the executor 20 to 30% of its CPU time and 18% of its memory.

## Diagnosis

- A random read in 1 GiB takes 488 ns on the loaded VM (335 ns with huge pages), and a fresh page
  4.8 µs. A worker wakes 2.5 to 4 times per task, after thousands of other processes have run.
- Python writes a reference count into each object that it uses, code objects included. So the pages
  of the hot path are private to each process, and no other process keeps them cached.
- A worker's time was 49% libpython, 34% kernel (8% page faults), 5% libc, 5% uvloop and 3% msgspec.
- `perf` cannot name the functions of Python 3.11, so a temporary `SIGPROF` handler recorded
  interpreter stacks. After the first change below, the largest self times were the event loop with
  `epoll` (19%), writes to peers and the store (8.6%), decoding (7.7%), writes to executors (3.5%)
  and sending datagrams (3.4%). No other function reached 3%.

## Method

Two clusters ran at the same time, so that both saw the same unrelated load (load average 50 to 360):

    python -m benchmarks.mix --workers 150 --rate 1300 --duration 15 --clients 1 --fault none

Each row is one such pair, so compare within a row only. Unchanged store roles mostly agreed within
4%. Memory is `Private_Dirty` near the end of the arrivals.

## Kept

| Change | CPU per task, µs | Private KiB |
|---|---|---|
| A small fetch is a dictionary entry and a datagram: no coroutine, future, `Download`, window, pin or `getrandom` | worker 1,473 to 1,355 | 10,597 to 10,425 |
| A short path for one whole frame, no address regex per fetch, no `getpid` per store message | worker 1,243 to 1,234 | same |
| One copy fewer per input, `statm` read per 2 ms of CPU time instead of wall time, decoder built before the fork | executor 282 to 227 | 3,549 to 3,249 |
| The fork server also runs the fork handlers, an executor's set-up and a module import | not measured alone | 3,153 to 2,835 (*) |
| Each executor runs a sample task at its start | executor 360 to 389; faults under load 367 to 213 | same |
| The sample task, and the fork server fills its free blocks | executor 370 to 335 | 2,919 to 2,836 |
| Higher malloc trim threshold in workers | worker 1,432 to 1,429; faults under load 1,399 to 1,179 | same |

(*) After 12 tasks of the mix's function, without a cluster.

The sample task has no demonstrated CPU gain by itself. It stays because the faults that it moves
would all fall into the first seconds of load. It costs an executor that is never used 0.5 MiB.

One run at full size, beside other load and with scheduler changes as well, gave 865 µs per task in
workers and 215 µs in executors. The machine was saturated, which batches wakes and so lowers both
figures. An executor had 2.8 MiB of private pages and 0.2 MiB of page tables, and a worker 11.6 MiB,
of which 6.5 MiB are there before any task. With 1.9 GB of kernel objects that is about 39 GB.

## Rejected

| Attempt | Result |
|---|---|
| `MADV_COLLAPSE` on a worker's heap (4.4 MiB became huge pages) | 1,379 to 1,351 µs, for 3.2 MiB more |
| Pin each worker to a core | 1,296 to 1,408 µs |
| Pin each worker and its executors to one core | 1,365 to 1,550 µs, and p99 slowdown 1.8 to 2.5 |
| Fill free blocks and make the hot code objects adjacent (`heap_layout.py`) | worker 1,484 to 1,448 µs and no memory; executor 70 KiB beyond the filling (*) |
| `__slots__` on the worker's long-lived objects, with a warm-up (`worker_warm_up.py`) and filled free blocks in the launcher | 1,410 to 1,366 µs and 0.5 MiB, but every node inherits the state of a used event loop |
| `PYTHONMALLOC=malloc` | executor 3,080 KiB against about 2,800 (*) |
| Debian's build of Python 3.11.2 instead of a shared build without PGO | worker 1,327 to 1,318 µs, executor 223 to 210 µs |

The pinning rows ran beside unpinned load, which favors the unpinned cluster. The code is in
`experiments/cold-cache-cost/`.

## Wrong guesses

- That the layers of a fetch were most of a worker's cost. Removing nearly all of them gained 8%.
- That allocations into inherited free blocks scatter a fork's writes. They explain 3% of an executor's
  memory. A bare `os.fork()` already copies 0.9 MiB, half of it in Python's fork handlers.
- That a better compiled interpreter would help. It made the client 17% cheaper and the worker 1%.

What remains is a fixed cost per wake and per message, so only fewer of those can halve it.
Later work on memory is in [process-memory.md](process-memory.md).
Later attempts on CPU time are in [peak-load.md](peak-load.md).
