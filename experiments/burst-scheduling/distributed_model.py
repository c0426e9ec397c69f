"""A compiled model of placement among 1,000 workers, fast enough for 10,000 runs per policy.

python distributed_model.py MIX.npz [NAME=VALUE,NAME=VALUE ...]
Requires numba.
"""

import heapq
import sys
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor

import numba
import numpy as np
from mix_arrays import format_quantiles, load_mix

WORKER_COUNT, SLOT_COUNT, NEIGHBOR_COUNT, CAPACITY = 1000, 8, 16, 1024
ARRIVAL, END, COMMIT, DELEGATE, SHARE, CLAIM, BACKLOG, PULL, TICK = range(9)
DEFAULTS = {
    "message_s": 0.002,
    "store_s": 0.012,
    "fetch_s": 0.008,
    "executor_s": 0.003,
    "weight": 150.0,  # Slack per second of the run's remaining cluster time.
    "exponent": 1.0,
    "depth": 0.0,  # Scales the slack by this power of the run's depth.
    "shrink": 1.0,  # 0: the slack follows the run's size, not its remaining size.
    "refresh": 0.0,  # The share of a queued task's slack that a tick updates.
    "tick_s": 0.7,
    "stage_s": 0.6,
    "depth_slack": 0.4,
    "reserve": 0.0,  # A run with fewer remaining tasks keeps a slot for a certain successor.
    "forward": 2.0,
    "range": 32.0,  # The largest shared range. 0: a full worker queues `keep` tasks.
    "keep": 8.0,
    "copies": 0.5,  # Holders per ticket of a shared range.
    "min_copies": 1.0,
    "max_copies": 8.0,
    "lead": 1.0,  # Tasks claimed beyond the free slots.
    "walk_lead": 0.0,  # The same for a forwarded range.
    "silent": 2.0,  # On a busy cluster, a queue of this length is not announced.
    "announce": 6.0,
    "pull_lead": 0.0,  # Tasks pulled beyond the free slots, if they are more urgent.
    "margin_s": 1.0,
    "backlog_forward": 1.0,  # A worker with a queue counts as this many forwards.
    "narrow": 0.0,  # The slack counts at most this many remaining tasks per ready task. 0: all.
    "head_forward": 99.0,  # After this many forwards, a worker keeps a task that would start next.
    "max_wait_s": 99.0,  # A task that has waited this long in one queue is forwarded again.
    "share": 0.0,  # 1: a full worker keeps at least a fan-out's size over the worker count.
    "skip": 0.0,  # A pull by a full worker leaves this many tasks at the head of the queue.
}
Policy = namedtuple("Policy", DEFAULTS, defaults=DEFAULTS.values())


@numba.njit(nogil=True)
def push_event(events, time, kind, worker, first=0, second=0, third=0):
    packed = np.int64(kind) | np.int64(worker) << 4 | np.int64(third) << 16
    heapq.heappush(events, (time, packed, np.int64(first) << 32 | np.int64(second)))


@numba.njit(nogil=True)
def insert_item(lists, worker, key, item):
    """Insert into the worker's list, which is sorted with the smallest key last."""
    keys, items, lengths = lists
    position = lengths[worker]
    assert position < CAPACITY
    while position and keys[worker, position - 1] <= key:
        keys[worker, position] = keys[worker, position - 1]
        items[worker, position] = items[worker, position - 1]
        position -= 1
    keys[worker, position], items[worker, position] = key, item
    lengths[worker] += 1


@numba.njit(nogil=True)
def remove_item(lists, worker, rank):
    keys, items, lengths = lists
    lengths[worker] -= 1
    item = items[worker, lengths[worker] - rank]
    for position in range(lengths[worker] - rank, lengths[worker]):
        keys[worker, position] = keys[worker, position + 1]
        items[worker, position] = items[worker, position + 1]
    return item


@numba.njit(nogil=True)
def get_key(lists, worker, rank):
    keys, _, lengths = lists
    return keys[worker, lengths[worker] - 1 - rank] if rank < lengths[worker] else 1e6


@numba.njit(nogil=True)
def count_items_until(lists, worker, key):
    count = 0
    while count < lists[2][worker] and get_key(lists, worker, count) <= key:
        count += 1
    return count


@numba.njit(nogil=True)
def create_lists():
    shape = WORKER_COUNT, CAPACITY + 8
    return np.zeros(shape), np.zeros(shape, np.int64), np.zeros(WORKER_COUNT, np.int64)


@numba.njit(nogil=True)
def add_latency(now, mean_s):
    return now + mean_s * (0.5 + np.random.random())


@numba.njit(nogil=True)
def compute_slack_s(policy, remaining_count, size, depth):
    fraction = (remaining_count if policy.shrink else size) / 6000
    return policy.weight * 0.32 * fraction**policy.exponent * (depth / 8) ** policy.depth


@numba.njit(nogil=True)
def simulate_slowdowns(mix, neighbors, policy):
    np.random.seed(1)
    run_count, task_count = len(mix.arrival_times), len(mix.durations_s)
    pending_counts, sizes = np.diff(mix.input_offsets), np.diff(mix.run_offsets)
    remaining_counts, counts = sizes.copy(), np.zeros(TICK + 1)
    slacks_s, depths, latencies_s = np.zeros(run_count), np.zeros(run_count), np.zeros(run_count)
    deadlines, fetch_times = np.zeros(task_count), np.zeros(task_count)
    holders, queue_times = np.zeros(task_count, np.int16), np.zeros(task_count, np.float32)
    ready_counts, shares = np.zeros(run_count, np.int64), np.zeros(task_count, np.int8)
    tickets, ticket_count = np.zeros(3 * task_count, np.int32), 0  # -1 once claimed.
    queues, ranges, backlogs = create_lists(), create_lists(), create_lists()
    free_counts, claiming_counts = np.full(WORKER_COUNT, SLOT_COUNT), np.full(WORKER_COUNT, 0)
    informed_counts, expiry_times = np.full(WORKER_COUNT, 0), np.zeros(WORKER_COUNT)
    busy_until, pulling_until = np.zeros(WORKER_COUNT), np.zeros(WORKER_COUNT)
    events = [(mix.arrival_times[0], ARRIVAL, 0)]
    for worker in range(WORKER_COUNT):
        push_event(events, np.random.random(), TICK, worker)
    while events:
        now, packed, pair = heapq.heappop(events)
        kind, worker, third = packed & 15, packed >> 4 & 4095, packed >> 16
        first, second = pair >> 32, pair & 0xFFFFFFFF
        counts[kind] += 1
        start = stop = ticket_count
        forward_count = keep_count = 0
        if kind in (ARRIVAL, COMMIT):
            if kind == ARRIVAL:
                run, worker = first, np.random.randint(WORKER_COUNT)
                if run + 1 < run_count:
                    push_event(events, mix.arrival_times[run + 1], ARRIVAL, 0, run + 1)
                tasks = np.arange(mix.run_offsets[run], mix.run_offsets[run + 1]).astype(np.int32)
                depths[run] = mix.heights[tasks].max() + 1
            else:
                run, offsets = mix.run_indices[first], mix.successor_offsets
                tasks = mix.successors[offsets[first] : offsets[first + 1]]
                remaining_counts[run] -= 1
                ready_counts[run] -= 1
                latencies_s[run] = now - mix.arrival_times[run]
                free_counts[worker] += second
                keep_count = third
            for task in tasks:
                pending_counts[task] -= kind == COMMIT
                ready_counts[run] += not pending_counts[task]
            remaining_count = remaining_counts[run]
            if policy.narrow:
                remaining_count = min(remaining_count, int(policy.narrow * ready_counts[run]))
            slacks_s[run] = compute_slack_s(policy, remaining_count, sizes[run], depths[run])
            for task in tasks:
                if not pending_counts[task]:
                    shares[task] = policy.share * -(-len(tasks) // WORKER_COUNT)
                    level = (1 + policy.depth_slack) * depths[run] - mix.heights[task]
                    level_s = level * policy.stage_s
                    slack_s = (1 - policy.refresh) * slacks_s[run]
                    deadlines[task] = mix.arrival_times[run] + level_s + slack_s
                    tickets[stop] = task
                    stop += 1
            ticket_count = stop
        elif kind == END:
            free_counts[worker] += 1
            holders[first] = worker
            spec_count = max(free_counts[worker] - claiming_counts[worker] - queues[2][worker], 1)
            offset = min(mix.successor_offsets[first], len(mix.successors) - 1)
            is_reserved = pending_counts[mix.successors[offset]] == 1 and (
                remaining_counts[mix.run_indices[first]] < policy.reserve or not queues[2][worker]
            )
            free_counts[worker] -= is_reserved
            time = add_latency(now, policy.store_s)
            push_event(events, time, COMMIT, worker, first, is_reserved, spec_count)
        elif kind == DELEGATE:
            start, stop, forward_count = first, second, third
        elif kind == CLAIM:
            start, stop, keep_count = first, second, third
            claiming_counts[worker] -= third
        elif kind == SHARE:
            insert_item(ranges, worker, third / 1e3, pair)
            busy_until[worker] = now + 0.7
        elif kind == BACKLOG:
            for rank in range(backlogs[2][worker]):
                if backlogs[1][worker, backlogs[2][worker] - 1 - rank] >> 32 == first:
                    remove_item(backlogs, worker, rank)
                    break
            insert_item(backlogs, worker, third / 1e3, pair)
        elif kind == PULL:
            rank = 0 if second else int(policy.skip)
            while ticket_count - start < max(second, 1) and (
                get_key(queues, worker, rank) + policy.margin_s < third / 1e3
            ):
                tickets[ticket_count] = remove_item(queues, worker, rank)
                ticket_count += 1
            if ticket_count > start:
                claiming_counts[first] += ticket_count - start
                time = add_latency(now, policy.store_s) + policy.message_s
                push_event(events, time, CLAIM, first, start, ticket_count, ticket_count - start)
            if queues[2][worker] > rank:
                counts[BACKLOG] -= 1  # It travels in the reply.
                expiry_ms = 1e3 * (now + 0.4 + queues[2][worker] * 0.053)
                key = 1e3 * get_key(queues, worker, rank) + 1
                push_event(events, now + policy.message_s, BACKLOG, first, worker, expiry_ms, key)
            else:
                push_event(events, now + policy.message_s, TICK, first, 1)
            pulling_until[first] = now
        elif not first:
            if now < mix.arrival_times[-1] + 20:
                push_event(events, now + policy.tick_s, TICK, worker)
            if policy.refresh:
                for is_range, lists in ((False, queues), (True, ranges)):
                    items = lists[1][worker, : lists[2][worker]][::-1].copy()
                    lists[2][worker] = 0
                    for item in items:
                        task = tickets[item >> 32] if is_range else item
                        task = max(task, ~task)
                        key = deadlines[task] + policy.refresh * slacks_s[mix.run_indices[task]]
                        insert_item(lists, worker, key, item)
            for rank in range(queues[2][worker]):
                task = queues[1][worker, queues[2][worker] - 1 - rank]
                if now - queue_times[task] > policy.max_wait_s:
                    tickets[stop] = remove_item(queues, worker, rank)
                    ticket_count = stop = stop + 1
                    break

        while start < stop and (keep_count or tickets[start] < 0):
            task = tickets[start]
            if task >= 0:
                tickets[start] = ~task
                keep_count -= 1
                inputs = mix.inputs[mix.input_offsets[task] : mix.input_offsets[task + 1]]
                if len(inputs) > 1 and (holders[inputs] != worker).any():
                    fetch_times[task] = add_latency(now, policy.fetch_s)
                key = deadlines[task] + policy.refresh * slacks_s[mix.run_indices[task]]
                insert_item(queues, worker, key, task)
                queue_times[task] = now
            start += 1
        if start < stop:
            task, size = tickets[start], stop - start
            key = deadlines[task] + policy.refresh * slacks_s[mix.run_indices[task]]
            spare_count = free_counts[worker] - claiming_counts[worker]
            spare_count += int(policy.walk_lead) - count_items_until(queues, worker, key)
            if spare_count <= 0:
                forward_count += int(policy.backlog_forward) if queues[2][worker] else 1
                spare_count += forward_count > policy.head_forward
            is_full = spare_count <= 0 and (
                forward_count > policy.forward or queues[2][worker] * policy.range > 0
            )
            if kind == CLAIM:
                insert_item(ranges, worker, key, start << 32 | stop)
            elif is_full and size <= policy.range:
                insert_item(ranges, worker, key, start << 32 | stop)
                offset = np.random.randint(NEIGHBOR_COUNT)
                copy_count = min(policy.min_copies + size * policy.copies, policy.max_copies)
                for rank in range(int(copy_count)):
                    peer, time = (
                        neighbors[worker, offset - rank],
                        add_latency(now, policy.message_s),
                    )
                    push_event(events, time, SHARE, peer, start, stop, key * 1e3)
            else:
                if is_full and not policy.range:
                    spare_count, busy_until[worker] = max(int(policy.keep), shares[task]), now + 0.7
                claim_count = min(max(spare_count, 0), size)
                if claim_count:
                    claiming_counts[worker] += claim_count
                    time = add_latency(now, policy.store_s)
                    push_event(events, time, CLAIM, worker, start, start + claim_count, claim_count)
                start, size = start + claim_count, size - claim_count
                range_count = min(8, -(-size // max(SLOT_COUNT, int(policy.range) * is_full)))
                offset = np.random.randint(NEIGHBOR_COUNT)
                for rank in range(range_count):
                    peer, time = (
                        neighbors[worker, offset - rank],
                        add_latency(now, policy.message_s),
                    )
                    low, high = size * rank // range_count, size * (rank + 1) // range_count
                    push_event(
                        events, time, DELEGATE, peer, start + low, start + high, forward_count
                    )

        while free_counts[worker] and queues[2][worker]:
            task = remove_item(queues, worker, 0)
            free_counts[worker] -= 1
            time = max(now, fetch_times[task]) + mix.durations_s[task] + policy.executor_s
            push_event(events, time, END, worker, task)
        while ranges[2][worker]:
            claim_count = free_counts[worker] - claiming_counts[worker] + int(policy.lead)
            claim_count -= count_items_until(queues, worker, get_key(ranges, worker, 0))
            if claim_count <= 0:
                break
            pair = remove_item(ranges, worker, 0)
            start, stop = pair >> 32, pair & 0xFFFFFFFF
            claim_count = min(claim_count, stop - start)
            claiming_counts[worker] += claim_count
            push_event(
                events, add_latency(now, policy.store_s), CLAIM, worker, start, stop, claim_count
            )
        length, is_busy = queues[2][worker], now < busy_until[worker]
        if not length or now > expiry_times[worker]:
            informed_counts[worker] = 0
        if length > policy.silent * is_busy:
            key = 1e3 * get_key(queues, worker, min(int(policy.skip), length - 1))
            while informed_counts[worker] < min(length, policy.announce):
                informed_counts[worker] += 1
                expiry_times[worker] = now + min(0.4 + length * 0.053, 2.0)
                peer = neighbors[worker, np.random.randint(NEIGHBOR_COUNT)]
                time = add_latency(now, policy.message_s)
                push_event(events, time, BACKLOG, peer, worker, expiry_times[worker] * 1e3, key)
        while backlogs[2][worker] and now > pulling_until[worker]:
            spare_count = free_counts[worker] - claiming_counts[worker]
            key = get_key(backlogs, worker, 0) + policy.margin_s
            lead_count = int(policy.pull_lead) * is_busy
            if spare_count + lead_count <= count_items_until(queues, worker, key):
                break
            pair = remove_item(backlogs, worker, 0)
            if pair & 0xFFFFFFFF > 1e3 * now:
                pulling_until[worker] = now + 1
                key = 1e3 * get_key(queues, worker, max(lead_count - 1, 0))
                time = add_latency(now, policy.message_s)
                push_event(events, time, PULL, pair >> 32, worker, max(spare_count, 0), key)
    return latencies_s / mix.paths_s, counts / task_count


def main():
    mix = load_mix(sys.argv[1])
    generator = np.random.default_rng(1)
    neighbors = np.stack([generator.permutation(WORKER_COUNT) for _ in range(NEIGHBOR_COUNT)], 1)

    def describe_policy(settings):
        pairs = (setting.split("=") for setting in settings.split(",") if setting)
        policy = Policy(**{name: float(value) for name, value in pairs})
        slowdowns, counts = simulate_slowdowns(mix, neighbors, policy)
        message_count = counts[DELEGATE] + counts[SHARE] + counts[BACKLOG] + 2 * counts[PULL]
        late_sizes = np.diff(mix.run_offsets)[slowdowns > 1.5]
        late_counts, _ = np.histogram(late_sizes, [0, 1000, 1200, 3500, 9000])
        rates = f"{message_count:.2f} {counts[CLAIM]:.2f}"
        return f"{format_quantiles(slowdowns)} {rates} {late_counts} {settings}"

    print("p50 p90 p99 p99.9 max peer_messages claims runs_over_1.5_by_size")
    with ThreadPoolExecutor() as pool:
        print(*pool.map(describe_policy, sys.argv[2:]), sep="\n")


if __name__ == "__main__":
    main()
