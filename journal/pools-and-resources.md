# Pools and counted resources per task

## The problem

A pool applied to a whole run. A segmentation job therefore became three runs that sent 1.7 GB through the store, both slots of a
worker saw both GPUs, and `caravel.setup` loaded the model on the analyst's laptop and in every executor.

## Who places a task of another pool

The committer of a task owns its ready successors, whatever their pool. Three designs were considered. Only the last was built, so
there are no figures for the others.

| Design | Why not |
|---|---|
| `pool` and `resources` in every `Load` and `TaskProfile`, checked by each candidate | Every run would pay for them, and each of the paths that hand a worker a spec (commits, restores, adoptions, moves, late starts) could forget the check. |
| Such a successor starts unowned, and the leader offers it to a worker of its pool | The store would route successors, which workers must do. |
| **The leader withholds the spec, and gives the owner an offer with the loads of capable workers** | |

All specs leave the leader through one function, so one check there means that no task runs in a wrong pool, even after a wrong delegation.
The owner still chooses, with the usual cost function. The messages are those of any delegation. A run without these options
pays one flag test per result.

With no capable worker, the owner would ask for an offer at every heartbeat, and could not drain. So `DisownTasks` logs that the tasks have no
owner, and a registration that meets a waiting need offers them. With 30,000 such tasks, the replica used 0.08 s of CPU in 5 s, and each worker 0.01 s.

## Resources on a worker

In the worker's one queue no task passes an earlier one, so 500 tasks for one GPU would have idled all other slots. Tasks with resources have
their own queue, and get the next slot once their resources are free.

The placement policy knows only slots. Instead of a second policy, `project_load` shows it a worker with one slot per task that fits the resource,
and with that resource's backlog. Workers with 1, 1, 2 and 4 GPUs got 250, 254, 512 and 984 of 2,000 tasks. A worker with waiting tasks asks for
peers once per heartbeat. After 30,000 tasks had gone to the first worker of an empty pool, the second ran 14,720 of them.

| `benchmarks.resource_scheduling`, three runs on three shared cores | Share of the run for which the 8 devices were held |
|---|---|
| 400 tasks of 0.1 s, 1 MB each | 86%, 92%, 85% |
| 2,000 tasks of 20 ms | 80%, 83%, 84% |
| 8 tasks of 50 ms | 15%, 33%, 27%: executor starts, and the longest task |

Groups of tasks with resources are chains. A group of eight would have put eight tasks on a worker with one GPU.

The leader keeps a list of workers for each need. The first use examines only the workers that have the resource (85 µs), and later ones take
1.4 µs with 4,000 workers and 1.5 µs with 40. The scan that it replaces had been measured at 219 µs. Needs of `cpus` and `memory` use the same lists.

Runs without these options: the nodes' CPU time per no-op task was 97 to 106 µs before the scheduling change and 84 to 104 µs after it, and 78 to 105 µs
against 99 to 111 µs for the new message fields, in four alternating runs each. That machine was too noisy to show a difference below about 10%.

## Devices

A CUDA context does not survive a fork, and libraries read `CUDA_VISIBLE_DEVICES` at import. So the devices are part of the executor's key and of its
template's settings, and no spawner loads a GPU task's code in advance.

A device has one executor. Keeping one per user was rejected without a test: PyTorch's allocator keeps what it has freed, so a notebook's
previous executor would starve its own successor. The next executor waits until the previous one's process group is gone, not until its socket closes,
since a process closes its descriptors one after another.

## Unknown names

Refusing an unknown pool would break `submit(pool=)` before the pool's first worker, which 0.5.0 documents, and an autoscaler that starts from zero.
Refusing only names that resemble an existing pool would refuse `gpu2` beside `gpu1`. So the run is saved, and `submit` warns. An unknown resource in a pool
that has workers is refused, as too many `cpus` already were. The log has the highest count of each resource per pool, so a new leader knows those that have left.

## Setup functions

`in_client=False` cannot observe which globals the function assigns, so it reads them from the bytecode. The first version ran the function for every
task that could reach such a global. But a task that returns `segment.bind(...)` reaches it too, and would have loaded a CUDA model on a CPU worker.
A second capture now leaves out the tasks that the code only binds. If that guess is wrong, the global is a placeholder whose use fails the task.

## On a real GPU

The example and `benchmarks.gpu_utilization` ran once on an NVIDIA H200, unchanged from their rehearsal on CPUs. [The docs](../docs/gpus.md#measurements) have the table.
The GPU was 79% busy with tasks of 80 ms and 73% with tasks of 10 ms, against 89% in a plain loop. The gap between two tasks explains most of that: 5 ms and 1.5 ms.
The client never imported PyTorch, a task without `gpu` saw no device, and each change of user found 139.3 of 139.8 GiB free after the previous one had held 112 GiB.

The test of that release in CI uses a socket address that only a process's exit frees. The benchmark also ran on CPUs. There, with tiles of 128 by 128
pixels and one device name, the function ran for 96% to 98% of the time with 8 tiles per task (68 to 100 ms), and for 84% to 88% with one (9 to 18 ms).
The gap between two tasks was 2 to 4 ms. Nothing overlaps that gap, so GPU tasks should take well over 20 ms.

## What failed

- **A drain that never ended.** The new simulator scenario `pools` failed 4 of 500 seeds. A draining worker waited for a peer to adopt an output that it had lost,
  and the output's reader waited for that worker's replacement. In one pool the reader's restore had always ended that wait.
- **One set of package versions per run.** The first commit pinned the CPU workers' build, and the GPU workers then had to decline. Versions are now chosen and pinned
  per pool and resources.
- **A wrong guess:** that CPU executors would not import PyTorch. A run has one list of modules to preload, so their template imports it where it is installed.
