# Tasks that return graphs

## Problem

A flood map whose tiles depend on a first step needed 14 runs driven by a client, and so did not
survive that client. The run must grow instead: once per task, at a cost that does not depend on its size.

## How the task gets its value

| Option | Verdict, by argument |
|---|---|
| A child run | Needs a transaction between runs, and its inputs would pass through the store. |
| The task waits, then runs again as an identity function | A loop of N rounds ends with N more executions, each of which moves the result. |
| The task's index is reused for the graph's last task | No edge changes, but an index would change its name, log and attempts over time. |
| Rewrite the inputs of the task's successors | Each round of a loop costs as much as it has successors. |
| **The last task takes over the successors, through one table** | Chosen. The table maps the first task of a series to its latest one, so a round updates one entry. |

The returning task commits with an empty inline output. So repeats, epochs and retries needed no new rule:
exactly one expansion wins for the reason that exactly one output does. The price is that an input can have a higher
index than its reader. Retry relied on that order and now walks the edges.

A unit test counts the interpreter's events in one expansion: they are equal in round 3 with one successor
and in round 1,001 with 1,000.

## Finding the nodes

Scanning each return value would tax static runs. A node already refuses to be pickled, so the executor compiles
the value only after that error. This also finds nodes inside any object.

## Inputs that are passed on

Arguments are writable, so identity does not show that an input is unchanged. Equal bytes alone are wrong too:
`step.bind(x, x.copy())` would hand the new task one array twice. An input becomes an edge if it is the same
object and serializes to its committed digest.

The first version compared the copy that `bind` makes anyway. Hashing the buffers in place, with no copy, took a
round that passes on 60 MB from 49 to 13 ms (one trial each, on a loaded machine).

One miss in review: the input kept its reader count of 1, which lets a worker drop its copy after each use.

## Retry after a mismatch

If a retry must discard a task that had returned a graph, that graph's tasks must go, and indices allow no
gaps. The retry then drops every expansion. That repeats more work than necessary, in a rare case.

## Checks

In the simulator's `dynamic` scenario each execution of a returning task draws another graph. The checker rebuilds
the run from the committed digests alone. 1,500 seeds, with 19,562 expansions and 162 replaced outputs, had no violation.

## Timings

`python -m benchmarks.returned_graphs --workers 1000 --repeats 2`, three times on an idle 32-core machine.
The ranges are those of the three medians.

| Case | Per step or round |
|---|---|
| A static chain | 2.0 to 2.7 ms |
| A loop, rounds 100 to 200 | 3.1 to 3.7 ms |
| A loop, rounds 2,900 to 3,000 | 2.3 to 2.8 ms |
| A loop that passes on 1 MB | 2.2 to 3.2 ms |
| A loop that passes on 60 MB | 7.1 to 8.9 ms |

The last leaf of a returned 5,000-way fan-out started 1.9 to 3.7 s after its root did, and one of the three trials
exceeded its 85 s. A static one took 0.17 to 3.0 s. One cause: after an executor's first option reset, NumPy's options always
compared as changed. Each `bind` serialized them (1.2 s in all, instead of 0.11), and the new tasks got another context,
and so new executors. With that fixed, a loaded machine spends 80 to 130 ms on the binds, and 90 to 105 ms from
the return to the first leaf. The time to the last leaf on 1,000 workers has not been measured again.
