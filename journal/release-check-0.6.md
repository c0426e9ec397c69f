# Check of the release 0.6.0

By a model that wrote none of the system, as a new user and as an operator. It covers installation, earlier programs and upgrades.
[The promises under faults](combined-features-check.md) have their own check. The scripts are in `experiments/release-check-0.6/`.

## Findings

| | Finding | Outcome |
|---|---|---|
| [N940](bugs/N940-reuse-takes-wrong-outputs-of-0.5.0.md) | **A wrong value.** `reuse=` of a run of 0.5.0 kept values that this release corrects. | Fixed. It was found by reading the rule for `semantics_version` beside the changelog's fixes. Earlier checks had only required that such a reuse works. |
| [N941](bugs/N941-missing-bucket-shows-healthy.md) | With a misspelled bucket, every replica looked healthy while runs waited. | Fixed |
| [N942](bugs/N942-fold-at-memory-limit-is-slower.md) | A fold at the memory limit was slower than on 0.5.0 in 7 of 8 pairs of runs, by up to 41%. | **Open** |
| | The stored formats listed the fields of pipelines under 0.5.0. | Corrected, from a comparison of both releases' records. No other new field was missing. |
| | The new phase `load` had no upgrade step. | Added |

## Installation

| Source | Check | Result |
|---|---|---|
| A fresh clone | `make demo`, and the README's program | Both work: 64 s with the installation, and `10% water` |
| A wheel built from the source distribution, and a git URL | Twelve new environments: no extra, and each of `examples`, `dask`, `dashboard`, `serve` and `s3`. Each ran `caravel up` and a run. Each extra ran its feature, with all 17 static files for the dashboard. | All work. Without its extra, the dashboard, the HTTP API and a bucket name it. |
| The same, without extras | The examples of packages.md and autoscaling.md, which no test runs | Both work. |

The extras `benchmarks` and `dev` were not installed that way. An older pip refuses `NAME @ git+file:///PATH`, so the URL had the host `localhost`.

## Programs of 0.5.0

`run_documents.py` ran the README, the 13 pages with programs and both examples of 0.5.0, on both releases. All exit with 0. The maps have equal bytes, and the
outputs differ only in times, paths, the order of logs, and the time report's new lines.

| Programs that once showed faults | Result |
|---|---|
| 17 on modules, 12 scripts, 11 on Dask, 3 on users, 2 on reuse, 2 on load, and the early SIGTERM | All pass. |
| 20 on state | 17 pass. Three are refused with their remedy: an open transaction, a shared generator and a writable memory map. The docs of 0.5.0 refuse those too. |
| 5 on stalls | Four pass. One exceeded its time limit by 1 s, which is N942. |
| The digests of 72 functions | 68 have the same verdict in both releases, and four lack their library here. The ten whose bytes vary, and two that depend on the CPU, survive the loss of their holder. |

Ten idempotency keys of 0.5.0 were repeated, with Dask graphs, `node[key]` and large arguments. Nine return their runs. That of a rechunk is refused, as the changelog says.

`make test-dask` did not finish within 1,000 s on two cores. About 1,100 of its tests had ended, and none had failed. xarray's tests of `map_blocks` are slow there, with 0.5.0 too.
In a copy of one, the first run took 18 s, nearly all for executors and their imports, and the second 0.4 s. So the counts in dask-reference.md were not confirmed.

## Stores

`upgrade.py` writes two shards with the real release: results of 15 kinds and up to 40 MB, 60 keyed runs, a deleted and a failed run, and a blocked run whose 15 intermediate outputs
each have a committed reader. From 0.3.0 on, it also blocks `node[key]`, a returned graph and a Dask rechunk. Then every node gets SIGKILL.
0.6.0 must read each result, also through `get_output`, finish the blocked runs, recognize each key, and retry the failed run.

| Release | Commit | Runs | Unfinished | Outputs recomputed with their digests | Result |
|---|---|---|---|---|---|
| 0.2.1 | 741dd7c | 76 | 1 | 15 | All right |
| 0.3.0 | 89e159e | 79 | 4 | 15 | All right |
| 0.4.0 | e4673cc | 79 | 4 | 15 | All right |
| 0.5.0 | a8faf9dc | 79 | 4 | 11; it had stored the others | All right |

The first version of the check failed on the three older stores, because it compared a CRS by its `repr`. Those releases use rasterio's own pickle, which gives an equal CRS in WKT.

`operator_upgrade.sh` follows the changelog on six replicas and two workers of 0.5.0 with TLS, with that load from an ordinary user. It upgrades the environment in place with pip.
It passed with store disks and with SeaweedFS:

- The user's file stays valid, a revoked one stays refused, and a client of 0.5.0 is told to upgrade.
- A replica of 0.5.0 refuses the upgraded directory with exit code 78, and 0.6.0 then opens it again.
- 0.5.0 finishes the runs from the backup. The bucket's prefix was not restored for that.

The cluster had unfinished runs, but no submissions during the stop.

## Files as users save them

Each file was saved again with other encodings, line ends, quotes and typing errors.

| File | Variants | Expected result | Refused with the cause | Other |
|---|---|---|---|---|
| A user's cluster file | 29 | 13 | 16 | |
| The nodes' cluster file | 29 | 19 | 10 | |
| A bucket's description | 27 | 19 | 6 | Two with another bucket name: N941 |
| Its access key | 26 | 18 | 8 | |
| A pipeline file | 12 | 11 | 1 | |

## The fixtures of 0.6.0

The repeat of a key now compares the client's variables and options. So the test of the new store passed alone, and failed with one `GDAL_*` variable set, as another test of
its process could leave it. That test now compares only the fingerprint, as it does for earlier stores. The archive of lost outputs of 0.5.0 was written again with that release, from a temporary directory.
