# Second attempts of speculative tasks

**Problem.** One of 200 reads hung for 60 s beside 63 idle slots, and the run took 61 s. Only one execution of a task could commit, so a repeat meant giving up the first.

**Result.** That run takes 2.0 s, against a limit of 2.8 s. With stalls, the mix's p99 is 1.01 times its p99 without them, and 2.9 times without the option.

## Design

The options below were compared by argument. Only the chosen ones were built.

| Decision | Rejected | Why |
|---|---|---|
| The second attempt's worker becomes the owner, and the record keeps the first beside it | A list of equal owners | Claims, moves, drains, declines and needs stay as they are. Every commit, confirmation, failure and loss first reduces two attempts to one. |
| The first attempt goes on | Killing and retrying it | A dense tile would never finish. |
| The worker reports at its ticks, and the leader decides | A threshold in each spec | Source tasks get their specs before any has finished. A task under 1 s costs no message to the store. |
| Late is twice the 90th percentile | A multiple of the mean or the median | Tiles are empty or dense, so the median of one step is often a fifth of a normal duration. |
| The time starts with the function | With the slot | Every cold import would look like a stall, and would stop the second attempt too. It costs one message from the executor. |
| A second attempt is stopped once it is late too | Letting both finish | One tile of 100 times the median in 200 would cost 32%. |
| The budget is the run's, and the log enforces it | A bucket per shard | Another user's dense tiles cannot use it up, and an election does not reset it. |
| A run too small for 3% gets one attempt, and each success adds one | A strict 3% | 3% of 20 reads of 0.3 s pay for no attempt. With the credit, 30 hung reads of 60 end after 6.3 s in the simulator. |
| A confirmation is a log entry | The heartbeat that other tasks use | It must revoke the other attempt, and prevent a later one, across elections. |
| A second permit of `max_concurrency` lasts until the task ends | Returning it with the attempt | No further transition has to admit tasks. |

So the 3% bound the attempts that lose. One that wins is not charged, although it costs up to its own duration if the first was about to finish.

## The mix

0.2% of the source tasks' attempts stall for 5 to 20 s. **Each run of the mix has one root,** so the first trial had one stall in 786 runs, and a p99 of 2.55 without the option.
The reads of tiles are the root's successors, so those stall too.

`python -m tests.simulation.mix --workers 60 --shards 6 --duration 40`, three seeds, with the traces: 786 runs, 58 stalls.

| Options | p50 | p99 | Slot time, s | Second attempts |
|---|---|---|---|---|
| `--speculative` | 1.56 | 2.59 | 47,401 | 0 |
| `--stall-share 0.002` | 1.59 | 7.48 | 48,146 | |
| Both | 1.56 | 2.62 | 47,523 | 58 |

On an earlier commit, the mix without stalls had equal figures with and without the option. No task of the mix reaches 1 s, so it does not test the budget.
`tests/simulation/test_speculation.py` does, with dense, mostly empty and lognormal tiles.

Real processes: `benchmarks.mix --workers 10 --shards 1 --rate 130 --duration 40 --clients 2 --scale 0.001 --max-run-size 80 --fault none`, about 100 runs per cell, on three cores. The cells are p99.

| Seed | No stalls | Stalls, speculative | Stalls |
|---|---|---|---|
| 1 | | 2.47; the ideal scheduler's is 2.38 | |
| 2 | 1.61 | 1.62 | 4.05 |
| 3 | 3.01 | 2.94 | 5.57 |
| 4 | 8.07 | 3.62 | 9.60 |

During seeds 3 and 4, other processes saturated the machine, with a load average above 100. So only seed 2 is a clean comparison.

## What the checks found

The scenario `speculation` passes 600 seeds, with 836 second attempts. Its first trial found that replicas diverged: the leader applies its own command objects,
and one had an `int` where followers decode a `float`.

## Limits

- A recomputation gets no second attempt, since a restore can be blocked, unplanned or cancelled.
- A function that has never finished on the shard has no threshold.
- After a lost attempt in a small run, a real hang waits until 3% of its own time pay for another: about a minute, for tasks under 0.5 s.
- A stopped second attempt is billed from its assignment, up to its limit, so that includes a wait for a slot.
