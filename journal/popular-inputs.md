# Short tasks that read a few large, popular inputs

`--scenario hot-inputs` on 64 workers has 4,096 tasks of 50 ms. Each reads one or two of 8 inputs of 50 MB, with Zipf popularity.
Its bound is 0.4 s, and its runs take 3.5 s. **Placement is unchanged:** most of that time is the function's, and the one option that was tried gained nothing.

## Real processes

Four runs on one cluster, a second apart, on 30 otherwise idle cores. One cluster per version.

| | Seconds | Copies, of at most 512 | User CPU s | System CPU s |
|---|---|---|---|---|
| 24dd90e | 5.72, 3.62, 3.68, 3.50 | 370, 263, 281, 302 | 62, 66, 66, 59 | 75, 14, 13, 14 |
| 0.2.1 | 4.61, 3.76, 5.44, 7.78 | 510, 497, 486, 503 | 55, 61, 60, 55 | 53, 23, 34, 39 |

The tasks do spread with their data: 62 to 64 workers ran some. They hash about 370 GB, which the bound omits. User time is the same with half the copies, so
that hash is probably most of it, and sets a floor near 2 s on 30 cores. A first run also pays for about 18 GB of [fresh pages](fresh-pages.md).
In the benchmark itself the second run arrives during the first, and their slowdowns were 25.5 and 17.5.

## Grouping the readers

Tasks are placed in the order of their indices, so each worker soon needs most inputs. `experiments/popular-inputs/group-readers.patch`, for 24dd90e,
sorts an offer by its shared inputs. Two seeds of the model's `hot-inputs`, which has no CPU limit:

| Mean slowdown; kB per task | In index order | Sorted |
|---|---|---|
| 10 Gbit/s | 3.49; 4,691 | 3.63; 4,415 |
| 2.5 Gbit/s | 7.96; 3,421 | 7.60; 3,210 |

The guess was half the copies. But each input's committer places its own offer, all eight within 20 ms, and none sees the others' decisions.
They chose 132 recipients among 64 workers, and the uneven queues then caused 3,800 moves, which made further copies.
A partition of the whole run by the leader would avoid that. It was not built, because it would serve this one shape.
