# Package environments

## Problem

A run with scikit-learn 1.5.2 was refused until an operator started workers with that version. With 900
analysts that is one pool per combination of versions. The design had to keep three things: all tasks of a
run see one set of packages, a task costs no more than before, and users' input reaches no installer option.

## A directory in front of the worker's packages

Only the chosen design was built. The others were rejected by reasoning, not by measurement.

| Design | Why not |
|---|---|
| A virtual environment and a fork server per lock | Each needs Caravel and its dependencies from the index, and Caravel may be on none. The template limits would be per environment instead of per machine. A package that the tasks use without naming it, such as xarray's netCDF engine, would be missing. |
| A directory per package, all on `sys.path` | It shares the most, but wheels such as PyTorch's find native libraries of other wheels by relative paths. |
| **One directory with the locked packages that the worker lacks** | Chosen. The first template below the root puts it on `sys.path`, so spawners, limits and isolation are unchanged. |

The price is that `msgspec`, `cloudpickle` and `xxhash`, which the root template has imported, cannot be replaced.
They are constraints of each resolution. NumPy is not imported there, so it is an ordinary package.
`typing_extensions` is imported there by msgspec, and is removed from `sys.modules` if the environment has it.

The executor key kept its shape: the worker appends the environment's digest to the `client_key` of its copy of the spec.

## Resolution

`uv pip compile` ignores installed packages. It would take the newest release of every indirect dependency,
and fail on an in-house package that all workers have and no index has. So the builder writes a wheel with
only the metadata of each of the worker's distributions, offers them with `--find-links`, and seeds the output
file with their versions, which uv treats as preferences. `uv pip install --dry-run` would also see installed
packages, but reports only the changes, and a worker with another installation needs the whole closure.

The lock has names and versions, about 25 bytes per package, and travels in the task template. Hashes for all
platforms would be several KiB per package, and would need a blob. The packages that the tasks use keep the digests of
their files instead, so a client's private fork of a public name is never replaced silently. For a native package
only the version can be compared, since the client may have another platform.

A worker proposes its resolution with `LockPackages`. The first that agrees with the run's pinned versions wins, and the
reply has the winner. A reused run's lock that lacks a new task's package is extended by the same command.
So is the lock of a second pool with other builds, which starts with the first lock's versions of the `requirements`.

uv's cache is per build. A shared one would save downloads, but its size cannot be attributed to environments.

## Waiting

| Design | Why not |
|---|---|
| Wait in `execute_task` | It holds a slot. |
| Decline, and withdraw the decline after the build | Every task takes the leader's pinned offers, and the first worker to finish gets all of them. |
| Wait in the fetch | Fetching tasks are in the queue, and reserve slots against less urgent runs. |
| **The state `INSTALLING`, outside the queue** | Chosen. The moves of late starts take such tasks to peers that have finished. |

Every failure of a build is a decline, because another worker may have the package itself. If uv finds no solution,
the leader skips the other workers that would need the same resolution. Otherwise 1,000 workers would each try.

## Protecting the cache

All tasks run as one account, so file modes protect nothing. The cache is a read-only mount, or a read-only Landlock
rule, for executors. It could not be below `workers/`, since a Landlock rule cannot take access away below another.
Under root there is no user namespace, and a task could reach the builder's writable mount through `/proc/PID/root`.
The builder therefore keeps one capability that tasks lack, which fails their ptrace access check.

uv reads no discovered configuration, since a task can write `~/.config/uv/uv.toml` and `/tmp/uv.toml`.

## Result

`python -m benchmarks.package_environments`, on 3 cores of a machine whose load average was 26 to 38. The workers have
scikit-learn 1.9.1 and NumPy 2.4.6, and the index is on loopback. Four tasks apply a forest that the client has fitted,
and their results equal the client's. Seconds from `submit` to the result, three clusters each:

| Client | First run | A second worker of the same launcher | The first worker again |
|---|---|---|---|
| The workers' versions: no build | 1.79, 2.39, 2.52 | 0.07, 0.08, 0.16 | 0.03, 0.03, 0.04 |
| scikit-learn 1.5.2 | 4.25, 4.37, 4.37 | 0.07, 0.09, 0.11 | 0.04, 0.04, 0.04 |
| That, and NumPy 1.26.4 | 5.05, 5.13, 5.65 | 0.07, 0.08, 0.08 | 0.03, 0.04, 0.04 |

So a build added 2 to 3 s; the rest of a first run is the import. In an earlier run under a higher load, the three first runs took 3.2, 8.2 and 7.3 s.

Medians and ranges of seven alternating runs on one worker with two slots:

| Graph | Without `--install-packages` | With it, own packages | With it, a warm environment |
|---|---|---|---|
| 20,000 no-op tasks, µs per task | 100 (80-115) | 101 (94-109) | 106 (93-118) |
| A chain of 500, ms per task | 2.03 (1.37-2.70) | 1.96 (1.35-3.25) | 1.71 (1.54-2.52) |
| One task, ms | 8.9 (8.4-9.9) | 9.4 (8.9-12.3) | 12.5 (11.5-12.6) |

The 6% in the first row looked real, and the cluster's CPU time per task agreed at first: 184 against 193 µs. With the order of
each pair reversed it was 201 against 203, in a range of 177 to 244. Timed alone, encoding and decoding a lock of 50 packages and
binding the spec add 1.0 µs. Each run also pays one commit for its lock, which is the last row. A requirement without `==` is
resolved for each run, in 0.4 to 0.6 s.

Runs that use none of this took 171 to 208 µs of CPU per task before the change, and 133 to 195 after it.

## What remains

- A worker starts its build when it receives a task. A deep run on a large pool can therefore wait for builds in several stages,
  each time for about a second until the tasks move. Builds on many machines against one index were not measured.
- In a pool where few workers install packages, the others each decline a function once. The leader could leave them out of its samples.
- Each task template stores the lock, so a run with thousands of functions repeats it.
