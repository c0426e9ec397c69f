"""Compare queue orders under one global queue, where each task idles its slot for `gap_s`.

python central_model.py MIX.npz [NAME=VALUE,NAME=VALUE ...]
Requires numba.
"""

import heapq
import sys
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor

import numba
import numpy as np
from mix_arrays import format_quantiles, load_mix

SLOT_COUNT = 8000
DEFAULTS = {
    "gap_s": 0.0,
    "latency_s": 0.0,  # From a task's end until its successors are ready.
    "stage_s": 0.6,
    "depth_slack": 0.4,
    "size_weight": 7.0,
    "size_exponent": 1.0,
    "backlog_weight": 2.0,
    "backlog_growth": 3.0,
    "backlog_allowance_s": 0.0,
    "remaining_fraction": 0.0,  # Of the slack that shrinks with the run's remaining tasks.
    "depth_exponent": 0.0,  # Scales the slack by a power of the run's depth.
    "reorders_queue": 0.0,  # The slack of queued tasks shrinks too.
}
Policy = namedtuple("Policy", DEFAULTS, defaults=DEFAULTS.values())


@numba.njit(cache=True, nogil=True)
def simulate_slowdowns(mix, policy):
    run_count = len(mix.arrival_times)
    pending_counts = np.diff(mix.input_offsets)
    sizes = np.diff(mix.run_offsets)
    remaining_counts, user_counts = sizes.copy(), np.zeros(1000)
    slacks_s, depths, latencies_s = np.zeros(run_count), np.zeros(run_count), np.zeros(run_count)
    events = [(mix.arrival_times[0], 0, 0)]
    queues = [[(0.0, 0) for _ in range(0)] for _ in range(run_count)]
    queued_runs = [0 for _ in range(0)]
    free_count = SLOT_COUNT

    def compute_slack_s(run):
        shrinkage = policy.remaining_fraction * (1 - remaining_counts[run] / sizes[run])
        return slacks_s[run] * (1 - shrinkage)

    def push_task(task, run):
        level = depths[run] * (1 + policy.depth_slack) - mix.heights[task]
        deadline = mix.arrival_times[run] + level * policy.stage_s
        if not policy.reorders_queue:
            deadline += compute_slack_s(run)
        if not queues[run]:
            queued_runs.append(np.int64(run))
        heapq.heappush(queues[run], (deadline, np.int64(task)))

    def pop_task():
        first_deadline, first_run = np.inf, 0
        for run in queued_runs:
            deadline = queues[run][0][0] + policy.reorders_queue * compute_slack_s(run)
            if deadline < first_deadline:
                first_deadline, first_run = deadline, run
        if len(queues[first_run]) == 1:
            queued_runs.remove(first_run)
        return heapq.heappop(queues[first_run])[1]

    while events:
        now, kind, index = heapq.heappop(events)
        if kind == 0:
            if index + 1 < run_count:
                heapq.heappush(events, (mix.arrival_times[index + 1], 0, index + 1))
            start, stop = mix.run_offsets[index], mix.run_offsets[index + 1]
            task_s = 0.425 / SLOT_COUNT
            backlog_s = max(user_counts[mix.users[index]] * task_s - policy.backlog_allowance_s, 0)
            user_counts[mix.users[index]] += sizes[index]
            size = 6000 * (sizes[index] / 6000) ** policy.size_exponent
            slacks_s[index] = policy.size_weight * size * task_s + backlog_s * (
                policy.backlog_weight + policy.backlog_growth * backlog_s
            )
            depths[index] = mix.heights[start:stop].max() + 1
            slacks_s[index] *= (depths[index] / 8) ** policy.depth_exponent
            for task in range(start, stop):
                if not pending_counts[task]:
                    push_task(task, index)
        else:
            run = mix.run_indices[index]
            if kind == 1:
                free_count += 1
            if kind == 1 and policy.latency_s:
                heapq.heappush(events, (now + policy.latency_s, 2, index))
            else:
                remaining_counts[run] -= 1
                user_counts[mix.users[run]] -= 1
                latencies_s[run] = now - mix.arrival_times[run]
                offsets = mix.successor_offsets
                for task in mix.successors[offsets[index] : offsets[index + 1]]:
                    pending_counts[task] -= 1
                    if not pending_counts[task]:
                        push_task(task, run)
        while free_count and queued_runs:
            task = pop_task()
            free_count -= 1
            heapq.heappush(events, (now + mix.durations_s[task] + policy.gap_s, 1, task))
    return latencies_s / mix.paths_s


def main():
    mix = load_mix(sys.argv[1])

    def describe_policy(settings):
        pairs = (setting.split("=") for setting in settings.split(",") if setting)
        policy = Policy(**{name: float(value) for name, value in pairs})
        return f"{format_quantiles(simulate_slowdowns(mix, policy))} {settings}"

    with ThreadPoolExecutor(8) as pool:
        print("p50 p90 p99 p99.9 max", *pool.map(describe_policy, sys.argv[2:]), sep="\n")


if __name__ == "__main__":
    main()
