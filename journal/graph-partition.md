# The partition of a graph into groups

## The problem

With real payloads, fetches took as long as the functions: 2.6 s against 2.9 s of the mean critical path on 250 machines, with links
a quarter used. A task's worker was chosen when the task was ready, so the eight inputs of a merge were usually on eight workers.
A discrete-event model showed that placing whole groups halves the bytes, provided that homes and collectors use the groups.
This entry is about the partition alone.

## The rules

The compiler computes them from the edges and from `cpus`, for submitted and for returned graphs. A group needs at most 8 slots at each depth.

1. Visit the tasks by depth. Merge each with the groups of its inputs, as far as they fit. Broadcasts (over 16 readers) and wide joins (over 16 inputs) merge nothing.
2. A task whose inputs are mostly remote starts a group instead. A remote input counts as 1 / its readers.
3. Pack narrow groups that start at one depth and read the same broadcasts. Pack sources in order.

## The model's rules fail on two-dimensional neighborhoods

The model's mix has only one-dimensional ones. Its rule 2 counts each remote input as 1, so a cell with 4 of its 9 inputs in one block
starts a group, and so do all its descendants. Its rule 1 tries only the group with the most inputs first, although that one is usually full.

Two changes fix both: the weight of 1 / readers, since neighbors in one group share a transfer, and a second try without the groups of the first.
The table has transfers per task, where a transfer is an output and another group that reads it (`experiments/graph-partition/measure_cuts.py`).

| Graph | Tasks | The model's rules: groups; transfers | Both changes |
|---|---|---|---|
| 3 x 3 neighborhoods, one step | 3,200 | 1,215; 3.17 | 200; 0.91 |
| The same, cells in random order | 3,200 | 1,077; 2.92 | 236; 1.20 |
| 3 x 3, 40 steps over 12 x 12 cells | 5,904 | 5,102; 7.24 | 18; 1.41 |
| Five-point stencil, one step | 3,200 | 947; 1.41 | 202; 0.73 |
| Five-point, 40 steps | 5,904 | 1,246; 2.14 | 19; 1.16 |
| The mix's nine shapes | 6,000 | 0.03 to 0.38 | The same |
| Montage | 2,122 | 275; 1.41 | 276; 1.41 |

For the first three rows, the weight alone gives 1.14, 1.49 and 1.42, and the second try alone 2.42, 2.56 and 6.99.

A block of 3 x 3 cells has a border of 16, or 1.8 per cell, so 1.41 on a bounded grid is near what a width of 8 allows.

## Time

A task costs 4 to 13 µs on one core of a loaded machine, so a run of 6,000 tasks gains about 35 ms at its submission. Two things kept that linear:

- Two deep groups that cannot merge were compared over all their depths for each new task. Widths only grow, so a refusal is now remembered.
- The model scores all siblings again after each one that it adds. That took 74 µs per task for Montage. Scoring only the readers of a newly added
  broadcast takes 18. All pairs of 300 x 300 inputs are the slowest shape that was found, with 55 µs.

## Left out

The partition does not know sizes, so it cuts a 60 MB edge as readily as an 8-byte one. Placement can still spread a group whose inputs are small.
