# Journal

Each entry records one decision: the problem, the options with their figures, and the choice. It describes the code of
its time; [docs/](../README.md#documentation) describes the present. Losing designs and scripts are in `experiments/`, under the
entry's name.

## Bugs of 0.4.0

Each file `bugs/ID-name.md` records one bug: who found it, its cause, the fix with its failed attempts and its cost, and its test. The testers and
the authors of the fixes were models. IDs with K were known at the release of 0.4.0. Those from N240 on were found by testing the fixes, and many are
regressions that a fix caused. A section "Given up" has the attempt or the proof, and "Still open" marks a bug with a fix left to try. The docs list the [open ones](../docs/known-issues.md).

- [cost-of-fixes-0.5](cost-of-fixes-0.5.md): The main job before and after all fixes.

## Scheduling

- [where-the-time-goes](where-the-time-goes.md): The main job on 280 machines beside 0.5.0, and what stands in the way.
- [stripes-on-machines](stripes-on-machines.md): Stripes and three placement fixes on 91 machines: saving is shorter, and slowdown the same.
- [real-payloads-on-machines](real-payloads-on-machines.md): Groups that fell apart on 91 machines, and the rate of wide joins.
- [graph-partition](graph-partition.md): Groups from edges alone, also for two-dimensional neighborhoods.
- [pools-and-resources](pools-and-resources.md): CPU and GPU tasks in one run, and setup functions for models.
- [link-backlogs](link-backlogs.md): Letting other runs pass one run's long backlog on a link.
- [targets-on-machines](targets-on-machines.md): The main job, the brief's full load, 4,000 workers, correlated losses and the continent on separate machines.
- [wider-windows](wider-windows.md): Windows and direct copies on machines, the causes of the slowest runs there, and the order of short fetches.
- [suspension](suspension.md): An urgent task stops a long one; the key of runs with long tasks; no gain for tasks of under a second.
- [slot-waits](slot-waits.md): What runs wait for, the bounds of placement and suspension, and three fixes.
- [planned-placement](planned-placement.md): Homes, costly moves and collectors, and each one's gain.
- [placement-under-overload](placement-under-overload.md): Moves, reservations and fairness on a busy cluster.
- [claims-inside-commits](claims-inside-commits.md): Workers that claim tasks, against owners that push them.
- [critical-path-waits](critical-path-waits.md): Why critical tasks wait at the peak, and 30 rules that did not help.
- [slow-machines](slow-machines.md): Leaving workers with slow links out of placement.
- [worker-speeds](worker-speeds.md): Measuring CPUs and links independently of tasks, and how much steal time is slow.
- [wide-fan-outs](wide-fan-outs.md): A fan-out of 5,000 and a join of 2,000 on an idle cluster.
- [fairness-and-rules](fairness-and-rules.md): One user's backlog, recent usage, and what each scheduling rule gains.
- [wide-joins](wide-joins.md): A join of 2,000 arrays.
- [popular-inputs](popular-inputs.md): Short tasks that read a few large inputs.
- [placement-in-seconds](placement-in-seconds.md): One cost function, the queue order and the worker's state machine. *Partly superseded* by placement-under-overload.
- [relayed-delegation](relayed-delegation.md): Moving tasks through the shard leader.
- [memory-by-scheduling](memory-by-scheduling.md): Loads that wait for their consumers.
- [short-task-batches](short-task-batches.md): No-op throughput.
- [hop-latency](hop-latency.md): The latency of one hop.
- [placement](placement.md): Neighbors and delegation trees. *Superseded* by placement-in-seconds and relayed-delegation.
- [placement-by-bytes](placement-by-bytes.md): Locality rules. *Superseded* by placement-in-seconds.
- [scheduling-variants](scheduling-variants.md): Each policy by itself, and a central dispatcher. *Superseded* by placement-in-seconds.
- [burst-scheduling](burst-scheduling.md): Queue order in bursts. *Superseded* by placement-in-seconds.
- [peak-load](peak-load.md): The real peak against its model. *Superseded* by placement-in-seconds.

## Data movement

- [second-sources](second-sources.md): Splitting a shared object between two sources.
- [fetch-round-trips](fetch-round-trips.md): A first fetch, and one flow control for fetches and uploads.
- [transfer-scheduling](transfer-scheduling.md): Transfers in order of urgency.
- [transfer-encryption](transfer-encryption.md): Noise instead of TLS.
- [arena-retention](arena-retention.md): How long free pages stay.
- [hand-off-and-lineage](hand-off-and-lineage.md): Recomputing, copying or storing an output.
- [early-commit](early-commit.md): Committing an output during its copy.
- [data-plane](data-plane.md): The arena, spilling and transfers. *Partly superseded* by transfer-scheduling.
- [prefetch](prefetch.md): Moving inputs early. *Partly superseded* by placement-in-seconds.
- [full-payloads](full-payloads.md): The mix with outputs of 1 to 60 MB. *Partly superseded* by placement-in-seconds.
- [fresh-pages](fresh-pages.md): The cost of page zeroing. *Partly superseded* by arena-retention.
- [handshake-and-framing](handshake-and-framing.md): Authenticating a connection. *Partly superseded* by transfer-encryption.

## Store

- [control-path](control-path.md): The cost and the latency of a commit.
- [store-consensus](store-consensus.md): Raft with empty and old disks. *Partly superseded* by shard-membership.
- [shard-membership](shard-membership.md): Replacing and adding replicas.
- [retired-members](retired-members.md): Keeping retired machines from acting as their old shard.
- [replica-health](replica-health.md): When a replica may be taken away.
- [commit-protocol](commit-protocol.md): One log entry per finished task. *Partly superseded* by recovery.
- [store-group-commit](store-group-commit.md): The cost of a commit. *Partly superseded* by control-path.
- [store-and-submission-cost](store-and-submission-cost.md): CPU time per task in the leader and the client.
- [largest-runs](largest-runs.md): Runs near the task limit.
- [large-runs](large-runs.md): Runs of 2,000,000 tasks in slices, and a window of commands for each run.
- [store-history](store-history.md): Finished runs in SQLite.
- [log-replay](log-replay.md): Replay under changed limits.
- [striped-outputs](striped-outputs.md): One large output on several shards, the CPU cost of a chain, parity, and the reader's window.
- [results-across-shards](results-across-shards.md): Saving a large result on all shards, and the pins that keep it.
- [bucket-transfers](bucket-transfers.md): Pooled, parallel and hedged requests to a bucket, beside store disks.
- [saving-outputs](saving-outputs.md): Uploads that do not delay commits. *Partly superseded* by results-across-shards.
- [durable-blobs](durable-blobs.md): Saving and collecting blobs. *Partly superseded* by saving-outputs.
- [leader-balance](leader-balance.md): Spreading leaders over machines.

## Faults

- [planned-recovery](planned-recovery.md): One plan for all lost and evicted outputs, copies that bound a lineage, and the silent loss of many machines.
- [second-attempts](second-attempts.md): Repeating a stalled function on another machine, within 3% of a run's slot time.
- [silent-leaders](silent-leaders.md): Idle workers that found a new leader only after 9 s.
- [stalled-steps](stalled-steps.md): Fetches, reads and uploads that trickle, and a drain within a spot machine's notice.
- [immediate-restores](immediate-restores.md): Restoring a lost worker's lineage at once, or keeping second copies. *Partly superseded* by planned-recovery.
- [stalls-after-faults](stalls-after-faults.md): Sound runs that a fault stalled, and time bounds for the checks.
- [recovery](recovery.md): Lost outputs, retries and faulty workers.
- [recovery-delay](recovery-delay.md): The time that a fault costs a run. *Partly superseded* by immediate-restores.
- [congestion-and-suspicion](congestion-and-suspicion.md): Timeouts under congestion.
- [leader-failover](leader-failover.md): Replacing a lost leader.
- [overload](overload.md): Collapse under CPU starvation. *Partly superseded* by cpu-priorities and congestion-and-suspicion.

## Executors and processes

- [executor-start](executor-start.md): Starting an executor outside its slot's time.
- [short-task-cost](short-task-cost.md): Skipping an executor's resets around pure calls.
- [idle-memory](idle-memory.md): The memory of spawners and free arena pages, and a cluster's first run.
- [density](density.md): The CPU time of a task on one machine.
- [package-environments](package-environments.md): Each run's own packages, as a directory in front of the worker's.
- [executor-templates](executor-templates.md): One executor per client.
- [executor-cost](executor-cost.md): The cost of a fork and of a task. *Partly superseded* by executor-start.
- [task-isolation](task-isolation.md): Hiding the cluster secret.
- [node-launcher](node-launcher.md): Starting and stopping nodes.
- [cpu-priorities](cpu-priorities.md): Shard count and niceness on one machine.
- [cold-cache-cost](cold-cache-cost.md): Why a task costs more among 1,000 workers.
- [executor-model](executor-model.md): A process per slot. *Partly superseded* by executor-templates.
- [process-memory](process-memory.md): The memory of 9,000 processes. *Partly superseded* by executor-cost.

## Code and values

- [library-adapters](library-adapters.md): One adapter for each library, the table of stored names, and why the core is still large.
- [modules-by-value](modules-by-value.md): Sending local modules without running their top levels.
- [refusing-heuristics](refusing-heuristics.md): The five rules for users' code, and the guards that refuse instead of guessing.
- [consistency-across-runs](consistency-across-runs.md): Seeds, checkpoints and package builds under `reuse=` and `retry`.
- [task-seeds](task-seeds.md): Independent and repeatable random draws.
- [shared-memory](shared-memory.md): Views, memory maps and untracked writes.
- [shared-arguments](shared-arguments.md): Objects that several arguments share.
- [equal-inputs](equal-inputs.md): Loading a shared input once, and moving a literal once for many runs.
- [large-literals](large-literals.md): The cost of submitting an array in memory.
- [shared-model](shared-model.md): One model for thousands of tasks.
- [live-state](live-state.md): A task equals its direct call. *Partly superseded* by modules-by-value.
- [change-detection](change-detection.md): Changes between binds.
- [client-context](client-context.md): Directory, variables, options and package versions.
- [intermediates-in-memory](intermediates-in-memory.md): Remainders, masked digests, output format versions and views.
- [item-edges](item-edges.md): `node[key]` and Dask's exchanges move only their pieces.
- [continent](continent.md): A million tasks with 20,000,000 pieces: the client's cost, and what limits the run.
- [fused-branches](fused-branches.md): Cheap branches of a Dask chunk become one task.
- [byte-stable-serialization](byte-stable-serialization.md): Equal bytes for equal values.
- [code-shipping](code-shipping.md): Modules and classes. *Partly superseded* by live-state.
- [module-values](module-values.md): Scanning for changed globals. *Superseded* by live-state.
- [shared-data](shared-data.md): Data that a task reaches in two ways.
- [task-state](task-state.md): Mutations, argument snapshots and generators. *Partly superseded* by live-state.
- [code-versions](code-versions.md): Many code versions in one executor. *Partly superseded* by executor-templates.

## Client and features

- [allowed-failures](allowed-failures.md): Who commits a failure as an output, and what its retry repeats.
- [http-api](http-api.md): Tokens that the store verifies, and results without users' code.
- [autoscaling](autoscaling.md): A pool's demand, the policy's delays, and what a scaled fleet saves and costs.
- [quotas](quotas.md): Limits for users and teams over all shards, by claims and grants.
- [usage-and-time-reports](usage-and-time-reports.md): Usage, a run's time and `max_concurrency`.
- [rerun-reasons](rerun-reasons.md): Why a task was not reused.
- [client](client.md): Choosing a shard.
- [client-interrupts-and-portability](client-interrupts-and-portability.md): Ctrl-C, paging and other operating systems.
- [pipelines](pipelines.md): Registered pipelines, one run for each scheduled time, and the cost of 10,000 schedules.
- [key-buckets](key-buckets.md): Idempotency keys on all shards.
- [idempotency-keys](idempotency-keys.md): Binding a key to its graph.
- [private-runs](private-runs.md): Who may read a run.
- [returned-graphs](returned-graphs.md): Runs that grow.
- [edit-loop](edit-loop.md): Reuse, replay and errors.
- [dashboard](dashboard.md): Showing faults.
- [dask-adapter](dask-adapter.md): Converting Dask graphs. *Partly superseded* by dask-client-steps.
- [dask-client-steps](dask-client-steps.md): Steps that need the client's process.
- [dask-persist](dask-persist.md): Persisted and submitted collections.
- [dask-side-effects](dask-side-effects.md): Appends and overlapping writes.

## Measurements

- [true-benchmark](true-benchmark.md): The corrected bound, the mix `rasters`, and the table of where the time goes. Earlier entries' slowdowns are upper bounds.
- [whole-peak-0.4](whole-peak-0.4.md): The whole peak load at once, in 0.4.0.
- [release-timings-0.6](release-timings-0.6.md): 0.6.0 against 0.5.0, the first version, and peers that save their outputs.
- [earlier-figures](earlier-figures.md): Figures that were not measured on the source of 0.6.0.
- [final-timings-0.4](final-timings-0.4.md): The final source of 0.4.0 against earlier releases and the peers.
- [release-timings-0.4](release-timings-0.4.md): 0.4.0 against earlier releases and the peers. *Partly superseded* by final-timings-0.4.
- [command-latency](command-latency.md): Imports, commands and the start of a local cluster.
- [release-timings-0.3](release-timings-0.3.md): 0.3.0 against 0.2.1 and the baseline.
- [whole-peak](whole-peak.md): The whole peak load at once, in 0.3.0. *Superseded* by whole-peak-0.4.
- [realistic-benchmarks](realistic-benchmarks.md): The mix, and capped links.
- [figures-0.3.0](figures-0.3.0.md): The performance page of 0.3.0.
- [figures-0.2.1](figures-0.2.1.md): The performance page of 0.2.1.
- [peers](peers.md): Configuring Dask and Ray.
- [worker-subsets](worker-subsets.md): Subsets against exchanged loads, idle cost, and a fleet that grows tenfold.
- [scale-out](scale-out.md): 4,000 workers, before 0.3.0.
- [separate-machines](separate-machines.md): Power loss and broadcasts, before 0.3.0.
- [baseline](baseline.md): The first working commit.

## Checks

- [history-check-0.6](history-check-0.6.md): The promises of 0.6.0, their checks under faults, and the seeded bugs that those first missed.
- [sharing-check](sharing-check.md): Pins, remainders and planned recovery under faults, and a review of changed tests.
- [combined-features-check](combined-features-check.md): Second attempts, suspension, quotas, schedules, keys and segments together under faults.
- [feature-check](feature-check.md): Stripes, items, allowed failures, pools, packages and buckets under faults.
- [release-check-0.6](release-check-0.6.md): Installation, the programs of 0.5.0, and the upgrades to 0.6.0.
- [release-check-0.4](release-check-0.4.md): The promises of 0.4.0 under faults.
- [release-check-0.3](release-check-0.3.md): The promises of 0.3.0 under faults.
- [replacement-check](replacement-check.md): Replacements and recovery.
- [direct-call-check](direct-call-check.md): Tasks against direct calls.
- [caveat-review](caveat-review.md): Documented caveats that were faults.
- [simulation](simulation.md): The deterministic simulator.
- [fault-harness](fault-harness.md): Recording and checking histories.
- [soak](soak.md): Leaks and long campaigns.
- [test-reliability](test-reliability.md): Intermittent test failures.
- [script-margins](script-margins.md): Regression scripts whose verdicts depended on the machine's speed, and what a longer limit can hide.
- [ci-duration](ci-duration.md): CI in a third of the time, and tests that depended on the machine's speed.
- [final-check](final-check.md): The promises, up to 0.2.1.
- [audit](audit.md): Code audits, up to 0.2.1.
- [new-features-check](new-features-check.md): The features of 0.3.0, alone and combined.
- [shared-use-check](shared-use-check.md): Allowed failures, packages, GPU steps and time reports, from the docs alone.
- [automation-check](automation-check.md): Quotas, schedules, the HTTP API, the autoscaler and suspensions, from the docs alone.
- [new-user-check](new-user-check.md): Following only the docs, before 0.3.0.
