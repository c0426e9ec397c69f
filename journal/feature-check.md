# The check of stripes, items, allowed failures, pools, packages and buckets

A model that had written none of this code listed the promises, recorded histories under faults, read the riskiest code, and [reviewed the changed tests](test-reliability.md#changes-between-a6ee711a-and-d669a779).

## Problem

Each feature had its own fault tests, but the [recorded loads](sharing-check.md) used none of them, and never a bucket. The simulator had no allowed failures.

## Promises

`python -m tests.faults.harness campaign --features` adds these to the checks of `--pipelines`. Workers also drain, and are killed at the end of a short notice.

| Promise | Source | Check |
|---|---|---|
| A striped output stays readable after erased disks, a restored backup, `retry`, `reuse=` and `get_output`, and its deletion frees every stripe | object-storage.md | Two of six results are striped. No replica has a blob once all runs are deleted. |
| A reader of `node[key]` gets that item of the committed output, also after a recomputation | P2, P3 | Two all-to-all stages. Each item has its own token, and all items of one execution share a nonce. |
| Dask's rechunks, halos and shuffles give the sequential result | dask.md | The digest of the same computation in NumPy or pandas |
| A run goes on after an allowed failure, and `failed_count` agrees with its result | failed-tasks.md | One task raises or crashes. The tokens must be those with the failure exactly if it is counted. |
| `retry` and `reuse=` keep nothing that derives from a failure, and mix no two values of one task | failed-tasks.md | After the repair, only the tokens without the failure are accepted. Sources are deleted meanwhile. |
| A failure ends its run, although the leader first asks for the other attempts | P1 | Tasks of wide stages raise. A script also aimed faults at that delay. |
| Each task gets an intact literal, from a peer or the store | memory.md | Literals of 0.4 to 9 MB, shared by runs, enter the tokens |
| A task runs in its pool, and sees a GPU only if it holds one | gpus.md | It asserts `CUDA_VISIBLE_DEVICES` |
| A new release never reaches a run that has started, or its retry | packages.md | The index gets a release with each new run that needs it. A result must derive from one version. |
| A bucket loses nothing and keeps no deleted blob, also with repeated requests | object-storage.md | `--bucket` pauses SeaweedFS, and lists its keys at the end |
| Repeated fetches and uploads cost only time, and workers free what ended runs held | P5, slow-workers.md | Nodes record each use. No worker has a run, a busy slot or a fetch after the load. |

The simulator's scenario `failures` has allowed failures, saves and retries, under the faults of `system`. It catches two seeded bugs. The new checks of the campaign were not tried with seeded bugs.

## Campaigns

All ran on three cores of a machine with a load average of 20 to 60. Saves are requests, and so are bundles.

| Commit | Seed | Cluster | Faults | Runs | With an allowed failure | Stripe sets | Bundles | Saves | Relayed literals | Late fetches | Repeated uploads | Installations | Violations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| c3a598e3 | 2101 | `--pipelines`, 3 shards, partitions | 60 | 115 | | | | | | | | | 0 |
| 9242dce2 | 2201 | 3 shards | 10 | 45 | 2 | 44 | 294 | 16 | 6 | 0 | 4 | 29 | 0 |
| b36532e0 | 2202 | 3 shards, partitions | 70 | 81 | 5 | 110 | 710 | 42 | 35 | 35 | 5 | 57 | 0 |
| b36532e0 | 2203 | Bucket, 2 shards | 40 | 67 | 5 | 0 | 314 | 34 | 15 | 0 | 0 | 35 | **274 keys remained** |
| Before ae49baa8 | 2203 | The same, with the operator's step | 40 | 47 | 5 | 0 | 115 | 29 | 10 | 1 | 0 | 35 | 0 |
| ae49baa8 | 2204 | 3 shards, partitions, real thresholds, workers of 96 MB | 40 | 68 | 3 | 61 | 530 | 13 | 22 | 22 | 6 | 38 | 0 |
| 680da928 | 2202 | 3 shards, partitions | 70 | 166 | 6 | 201 | 1,988 | 43 | 29 | 32 | 5 | 79 | 0 |

- The 274 keys were no leak. A fault had restored a replica's directory, which stops deletions until an operator removes the object `conflict`, and the replicas logged so. The harness now takes that step before it lists the keys.
- The very first campaign had five runs over the time bound, and an invalid Dask program. Its task imported a package by a computed name, so each bind captured the whole harness, for up to 18 s. Both were errors of the load.
- Without "real thresholds", outputs are striped from 500 kB on.
- The campaigns delayed only a few final failures each. So a script ran 24 failures beside a paused worker, and during the delay killed or paused the leader or the reporter, or cancelled the run.
  Each run failed with its exception. The function ran twice only when its worker was killed.
- Another script compared 82 keys of 21 containers with Python's own indexing: negative, boolean and NumPy keys, duplicate columns, a `MultiIndex`, xarray. None differed.
- Simulator: 300 seeds from 70,000 of each of ten scenarios, and 1,940 further runs of `failures`. About a third of its seeds have a retry. Two seeds failed: see below.
- Not checked: a bucket with partitions or a restored backup, open multipart uploads, the exclusive use of a GPU, a slow or failing package index, trickling links, and separate machines.

## Findings

No campaign found a bug. Both hangs were in the saves for a retry.

1. **A reader never turned to the store** (seed 736 of the first form of `failures`). A save made an output stored without raising its generation. A reader that could not fetch it from its holder
   ignored the answer to its report, and repeated the report every 2 s without end. A save now raises the generation.
2. **A run waited for a save that nobody could end** (from reading; 1,200 seeds missed it). A survey removes the holder of an evicted output. The old holder's answer was then ignored, and no worker got the request again.
   The eviction now ends the save. It was reproduced on the state machine, not on a cluster.
3. Listed: [N800](bugs/N800-saved-input-counts-as-checkpoint.md), [N801](bugs/N801-retry-keeps-saved-inputs.md) and [N803](bugs/N803-two-waits-for-a-worker-that-has-exited.md).

One wrong guess: that a replica could discard its upload as the duplicate of an object that a cancelled request then deletes. Only multipart uploads have equal ETags, and only single requests are deleted.
