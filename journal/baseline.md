# The baseline

`fcb3125` is the first commit at which the engine ran the map pipeline end to end and
`make test` passed in a fresh clone. It already has the fixes of [overload.md](overload.md).

`python -m benchmarks.mix --duration 30 --timeout 30 --seed S` on an otherwise idle 32-core VM,
alternating with `fcc9e5d`. Every result was correct.

| Seed | Ideal p50 / p99 | `baseline` | CPU ms per task | `fcc9e5d` | CPU ms per task |
|---|---|---|---|---|---|
| 11 | 1.00 / 1.10 | 1.77 / 5.35 | 1.91 | 1.19 / 1.62 | 1.47 |
| 12 | 1.00 / 1.13 | 1.22 / 3.21 | 2.00 | 1.12 / 1.59 | 1.51 |
| 13 | 1.00 / 1.16 | 1.37 / 2.80 | 1.78 | 1.24 / 1.86 | 1.47 |

The baseline's first two runs waited 29 s and 16 s for the host's CPUs, against 1 to 3 s for the others,
so seed 13 is the fair pair.

Tuning on such short runs was misleading. The one run of 10,097 arrivals (`5ca0007`, seed 21) gave p50
1.26 and p99 3.81, where the ideal has 1.75. Its slowest runs spent 10 s waiting for slots and 0.4 s in
fetches, commits and recovery. The likely cause is that the slots' idle gaps leave less spare capacity to
drain a long burst, and that the deadline order lets the whole backlog become overdue. Neither was tested.

## After the work on bursts

The same command, alternating with `0a4ca5d` on new seeds. [burst-scheduling.md](burst-scheduling.md) tests
the two guesses above.

| Seed | Ideal p99 | `baseline` | CPU ms per task | `0a4ca5d` | CPU ms per task |
|---|---|---|---|---|---|
| 61 | 1.16 | 1.49 / 3.09 | 1.79 | 1.12 / 1.76 | 1.47 |
| 62 | 1.29 | 1.30 / 2.35 | 1.64 | 1.10 / 1.78 | 1.38 |
| 63 | 1.18 | 1.48 / 3.19 | 1.77 | 1.16 / 1.78 | 1.49 |

The baseline's first run waited 31 s for the host's CPUs, and the others at most 6 s.

## What limited `5ca0007`

1. **Cold wakes.** A task wakes workers 3 to 4 times, at 210 to 350 µs each, because each of 1,000
   processes has its own copy of everything that Python touches. The profile is flat: 55% interpreter,
   28% kernel. The same slots as 64 workers of 128 cost 540 µs per task in the worker, not 900, and gave
   p50 1.07 and p99 1.47.
2. **A process per slot.** It costs about 3 MiB, and two wakes and a copy per task. That sets the memory
   figure, the no-op rate and the cost of a hop on a large chain.
3. **Bytes that move.** At full payload size a task costs about 70 ms of CPU, mostly in copies and fresh
   pages, and two thirds of edge bytes connect different workers.
