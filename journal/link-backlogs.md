# One run's backlog on a link

**A run's transfers now lose urgency as its own backlog on the link grows.** In the simulator, with the brief's largest runs on narrow links, p99 falls from 6.79 to 5.52.
At 250 workers it changes nothing. Machines ran only with the change, so its gain there is not measured by itself.

## The problem

Before the brief's full load [ran on machines](targets-on-machines.md), I simulated it with the share of a link that one of two workers gets:

```sh
python -m tests.simulation.mix --workers 1000 --shards 26 --duration 16 --link-mb-per-s 130 --client-s 0.2 --seeds 1 2 3
```

In eight of the ten slowest runs, one task waited 13 to 26 s for its inputs. They were as small as 4 MB, and up to 155 other workers had a copy.
Samples of each link's queue at 400 workers showed why. Montage, which only runs of over 1,700 tasks include, compares all pairs of 36 images of 48 MB, three times.
That is 31 MB per task, and half of the mix's bytes. Up to 53 of the 400 workers then had over 4 s of inputs to fetch, and some had 14 s.

A transfer is due at its request, plus 2.9 s per unit of its run's urgency key. So all of those inputs were due at once, before those of any run that was no more urgent.
Once Montage was late, that was nearly every run.

## Options

`experiments/link-backlogs/trial-switches.patch` has those that lost. It applies to 032b15dc, and reads `V=NAME=value+NAME=value` from the environment.
Cells are the mean slowdown; that of the slowest 3%; p99. One set of seeds was run for each cell.

| | 400 workers, 225 runs | 1,000 workers, 625 runs | MB per task there |
|---|---|---|---|
| Unchanged | 2.57; 7.80; 5.93 | 2.55; 6.67; 6.79 | 5.2 |
| **`VC=1`: each second of the run's own backlog, beyond 2, adds 1 to the key** | 2.48; 5.70; 5.70 | **2.49; 5.49; 5.52** | 5.2 |
| `LEAD=5+SHORT=0.6`: a short fetch precedes nearly everything | 2.54; 6.00; 6.06 | | |
| `BW=4`: placement pays four more times for a backlog beyond 2 s | 2.48; 5.50; 5.59 | With `VC=1`: 2.55; 5.71; 5.80 | 5.9 |
| `EXP=1`: a new home counts the inputs of its group's unready tasks | 2.47; 5.52; 5.54 | | |
| `EXP=1+EB=1`: and a collector expects broadcasts too | 2.54; 5.64; 5.54 | | |

At 400 workers the five cannot be told apart. I chose the first because it changes no placement, and the others move 7 to 17% more of Montage's bytes, or delay Seismology's join.
It is the virtual clock of fair queuing. On held-out seeds 51 to 54, at 250 workers and 220 MB/s, it has 1.82; 3.68; 3.70 against 1.83; 3.86; 3.73.

## What remains

- Montage's own mean slowdown is 4.5 to 4.7 with every option. Its path has two or three joins of 1 GB, each on one link.
- The backlog is that of the reader's link. A sender with many readers that each have a short backlog still serves them first.
- A task moves when it would wait for a slot, but not when it waits for its worker's link. That was not tried.

## A wrong guess

That the backlogs came from homes that were chosen without the inputs of their unready tasks. With `EXP=1` as many workers had one: 266 samples against 267.
