# Starting and stopping node processes

## Problem

One machine has to run 1,000 workers with 8,000 executors, start them in seconds and leave nothing
behind, whatever happens to the user's process. That process may have threads, GDAL state or no
`__main__` guard.

| Option | Outcome |
|---|---|
| Fork nodes from the user's process | Not built: the nodes would inherit its locks and library state. |
| `multiprocessing` with spawn or a fork server | Not built: it imports the user's `__main__` again. |
| A new interpreter per node | Importing the node code took 0.56 s without a bytecode cache, and no heap page would be shared. |
| One clean launcher that imports, calls `gc.freeze()` and forks | Chosen. |

## Measurements

Single runs on a 32-core VM while other test suites ran, so all are rough. Workers have 8 slots.

| Workers | Ready after | Stopped after | Idle cores: workers, store | PSS per worker, executor |
|---|---|---|---|---|
| 4 | 0.8 s | 0.2 s | 0.001, 0.04 | 8.2, 2.7 MiB |
| 50 | 2.4 s | 0.9 s | 0.014, 0.03 | 6.6, 2.1 MiB |
| 1,000 | 39 s | 6.2 s | 0.26, 0.09 | 6.3, 2.1 MiB |

The guess was 3 MiB per worker and a start bound by the launcher's forks. Both were wrong. Of the
248 CPU seconds of the large start, 174 went to executors and their fork server, and `perf` put the
kernel's copying of mappings and page tables first: each fork duplicates those of GDAL.

| Change after that run | Effect at 50 workers |
|---|---|
| Send all start commands before waiting for any pid, and build decoders and load OpenSSL providers before the fork (measured together) | Ready after 1.6 s instead of 2.4 s; 6.4 MiB per worker instead of 6.6 |
| With a bytecode cache as well | 1.4 s; 6.1 MiB |

With the first change, 100 workers were ready after 1.4, 1.8 and 1.8 s. The start of 1,000 workers
was not measured again.

## Cleanup

- End of file on the control socket does not always follow the death of the user's process: a fork
  of it, such as a `multiprocessing` pool, keeps the socket open.
- A parent-death SIGKILL on the launcher would fire when the *thread* that created the cluster
  exits, and would skip the cleanup. The launcher asks for SIGCHLD instead and compares `getppid()`.
- The launcher is a subreaper and kills children until none is left. That also finds stopped
  processes and daemons that task code started, which a process group would miss.
- Nodes have a parent-death SIGKILL, which is safe because the launcher has one thread.

The first version deleted a worker's whole directory when the worker exited. Reading the code again
showed that `--directory` may name a directory that already has a `worker-0` of the user's; now only
the spill subdirectory is deleted.

## Ports

Replica addresses must be known before the replicas start, and stay valid across restarts. Finding a
free port and closing it races with every other socket on the machine. Passing a listening socket
would make a dead replica accept connections, so peers would time out instead of being refused. The
parent holds a bound socket that does not listen. With `SO_REUSEADDR` the replica binds the same
port, and the kernel assigns it to no other socket.

## Metrics

An HTTP server in each node would cost a thread and a port per worker. Nodes instead answer on a
channel of the port that they have, and the supervising command serves one endpoint. Collecting
from 1,006 nodes took 0.68 s.

## Store ports

A restart of `caravel up` once failed to bind its replica's port. A reservation used `SO_REUSEADDR`, so a
reopened cluster could reserve a port that the kernel had meanwhile given to a starting one. A unit test
reproduces that race; the failure left no log to confirm it. Without `SO_REUSEADDR`, `TIME_WAIT` would change
the ports at a quick restart. An abstract Unix socket now makes a reservation exclusive, and new ports are
below the ephemeral range.
