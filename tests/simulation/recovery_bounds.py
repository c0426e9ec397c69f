"""What holds once faults have stopped: runs end soon, and no budget counts a freed output."""

from caravel.store.runs.recovery import list_released_outputs
from tests.simulation.data_plane import DISK_RATE
from tests.simulation.workload import RETRY_COUNT, Behavior

MAX_WORK_FACTOR = 2
MAX_LEAK_DURATION_S = 6
CHECK_INTERVAL_S = 0.5
# A claim, a commit and an upload each take a few of these.
ROUND_TRIPS_PER_TASK = 8
LASTING_FAULT_TIMEOUT_S = 200
# The documented wait for a silent holder, and the interval at which readers try that holder.
MISMATCH_TIMEOUT_S = 12 + 2


def _is_lasting_fault(entry):
    task, _ = entry
    return task.behavior is Behavior.KILLS_WORKER or task.declining_nodes


def _compute_mismatch_deadline(run):
    """After a mismatch a silent holder may still return, and readers try it at intervals."""
    times = [
        faults.first_failed_restore_at + MISMATCH_TIMEOUT_S
        for faults in run.record.fault_counts.values()
        if faults.failed_restore_count
    ]
    return max(times, default=0)


class RecoveryBounds:
    """`settling_s` covers the timeouts that the last faults have started."""

    def __init__(self, system, settling_s):
        self._system, self._clock, self._settling_s = system, system.clock, settling_s
        self._leak_times = {}

    def wait_for_runs(self, is_finished):
        start_time, mismatch_deadlines = self._clock.now, {}  # By run ID.
        remaining_tasks = {}  # By run ID and index in the workload.
        while not all(map(is_finished, self._system.workloads)):
            if leaders := self._system.shard.get_leaders():
                runs = max(
                    leaders, key=lambda item: item.core.state.term
                ).application.state.table.runs
                for run in runs.values():
                    remaining_tasks |= self._find_remaining_tasks(run)
                    deadline = mismatch_deadlines.get(run.run_id, 0)
                    mismatch_deadlines[run.run_id] = max(deadline, _compute_mismatch_deadline(run))
                if self._clock.now > start_time + self._settling_s:
                    self._check_budgets(runs)
            # Only a run with a mismatch of its own gets time to wait for a holder.
            deadline = min(
                mismatch_deadlines.get(run_id, 0)
                for run_id in self._system.workloads
                if not is_finished(run_id)
            )
            bound_s = max(self._settling_s, deadline - start_time)
            bound_s += MAX_WORK_FACTOR * self._compute_work_s(remaining_tasks)
            if any(map(_is_lasting_fault, remaining_tasks.values())):
                bound_s = LASTING_FAULT_TIMEOUT_S
            assert self._clock.now - start_time < bound_s, f"recovery: a run takes over {bound_s=}"
            self._clock.run_for(CHECK_INTERVAL_S)

    def _find_remaining_tasks(self, run):
        """Return the uncommitted tasks, and the lineage of the inputs that no holder has."""
        outputs, workload = run.record.outputs, self._system.workloads[run.run_id]
        pending_indices = [index for index, output in enumerate(outputs) if output is None]
        tasks = {}
        while pending_indices:
            if (run.run_id, index := pending_indices.pop()) not in tasks:
                task = workload.get_task(index, run.graph.get_arguments(index)[0])
                inputs = [(run.run_id, item) for item in run.get_inputs(index)]
                tasks[run.run_id, index] = task, inputs
                pending_indices += [item for _, item in inputs if not self._is_held(run, item)]
        return tasks

    def _is_held(self, run, task_index):
        if (output := run.record.outputs[task_index]) is None or output.is_durable:
            return output is not None
        if output.holder is None:  # It was evicted.
            return False
        holder = self._system.workers[output.holder]
        key = run.run_id, task_index, output.digest
        return holder.process.is_alive and holder.data_plane.store.get_object(key) is not None

    def _compute_work_s(self, tasks):
        """Return Graham's bound on a greedy schedule: work per slot plus the critical path."""
        system, path_times_s, work_s = self._system, {}, 0.0
        latency_s = system.network.latency_s + system.shard.network.latency_s
        latency_s = ROUND_TRIPS_PER_TASK * (latency_s + system.shard.disk_latency_s)
        for key, (task, inputs) in sorted(tasks.items(), key=lambda item: item[0]):
            time_s = task.duration_s + latency_s + system.fetch_latency_s * bool(inputs)
            time_s += task.output_size / DISK_RATE
            time_s *= 1 + RETRY_COUNT * (task.behavior in (Behavior.FLAKY, Behavior.FAILING))
            path_times_s[key] = time_s + max((path_times_s.get(i, 0) for i in inputs), default=0)
            work_s += time_s
        return work_s / max(self._count_slots(), 1) + max(path_times_s.values(), default=0)

    def _count_slots(self):
        return sum(item.scheduler.state.slot_count for item in self._system.list_live_workers())

    def _check_budgets(self, runs):
        leak_times = {}
        for worker in self._system.list_live_workers():
            for run_id, local_run in worker.scheduler.state.runs.items():
                indices = list(local_run.output_sizes.keys() - local_run.tasks.keys())
                if run := runs.get(run_id):
                    indices = list_released_outputs(run, worker.worker_id, indices)
                for key in [(worker.worker_id, run_id, index) for index in indices]:
                    leak_times[key] = self._leak_times.get(key, self._clock.now)
                    leak_s = self._clock.now - leak_times[key]
                    assert leak_s < MAX_LEAK_DURATION_S, f"recovery: a budget counts {key=}"
        self._leak_times = leak_times
