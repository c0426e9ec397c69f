"""Replay the arena traces of `arena_probe/` under other policies for releasing free pages.

    python experiments/idle-memory/replay_arena.py TRACE_DIRECTORY MEMORY_LIMIT_MIB

"Fresh" pages are those that an allocation faults in. "Cold" ones exceed what all workers have
released in the last 2 s, so a VM that reports free pages gets them from its host.
"""

import sys
from pathlib import Path
from typing import NamedTuple

from caravel.worker.data.arena import ExtentAllocator, round_to_pages

REGION_SIZE = 2 << 20
TICK_S = 0.25
MAX_DELAY_S = 30


class FirstFitAllocator(ExtentAllocator):
    def allocate(self, size):
        offset = next(offset for offset in self._offsets if self._sizes[offset] >= size)
        if (free_size := self._remove_extent(offset)) > size:
            self._add_extent(offset + size, free_size - size)
        return offset


def list_regions(offset, size):
    return range(offset // REGION_SIZE, (offset + size - 1) // REGION_SIZE + 1)


class Policy(NamedTuple):
    """Free pages beyond `retained_share` of the limit are released after `delay_s`."""

    retained_share: float
    delay_s: float
    needs_new_peak: bool = False  # Of the sum of all arenas.
    is_first_fit: bool = False


class ReplayedArena:
    def __init__(self, policy):
        self.allocator = (FirstFitAllocator if policy.is_first_fit else ExtentAllocator)(2**40)
        self.extents, self.resident_regions, self.free_times = {}, set(), {}
        self.fresh_count = 0

    def allocate(self, time, traced_offset, size):
        offset = self.allocator.allocate(size)
        self.extents[traced_offset + size] = traced_offset, offset
        for region in list_regions(offset, size):
            self.free_times.pop(region, None)
            self.fresh_count += region not in self.resident_regions
            self.resident_regions.add(region)

    def free(self, time, traced_offset, size):
        traced_start, start = self.extents.pop(traced_offset + size)
        if (offset := start + traced_offset - traced_start) > start:  # A truncation.
            self.extents[traced_offset] = traced_start, start
        self.allocator.free(offset, size)
        for region in list_regions(offset, size):
            if self.allocator.is_free(region * REGION_SIZE, REGION_SIZE):
                self.free_times[region] = time

    def release_regions(self, max_free_time, retained_count):
        for region, free_time in list(self.free_times.items()):
            if free_time > max_free_time or len(self.free_times) <= retained_count:
                return
            del self.free_times[region]
            self.resident_regions.remove(region)


def replay_events(events, policy, limit_count):
    """Return the peak, fresh and cold region counts."""
    arenas = {name: ReplayedArena(policy) for name in {event[1] for event in events}}
    totals, cold_count, tick_time = [0], 0, events[0][0]
    for time, name, operation, offset, size in events:
        while tick_time + TICK_S < time:
            tick_time += TICK_S
            total = sum(len(arena.resident_regions) for arena in arenas.values())
            is_new_peak = total > max(totals[-int(MAX_DELAY_S / TICK_S) :])
            cold_count += max(total - max(totals[-int(2 / TICK_S) :]), 0)
            totals.append(total)
            for arena in arenas.values():
                arena.release_regions(tick_time - MAX_DELAY_S, 0)
                if is_new_peak or not policy.needs_new_peak:
                    retained_count = policy.retained_share * limit_count
                    arena.release_regions(tick_time - policy.delay_s, retained_count)
        getattr(arenas[name], operation)(time, offset, size)
    return max(totals), sum(arena.fresh_count for arena in arenas.values()), cold_count


def main():
    limit_count = (int(sys.argv[2]) << 20) // REGION_SIZE
    events = [
        (float(time), path.name, operation, int(offset), round_to_pages(int(size)))
        for path in Path(sys.argv[1]).iterdir()
        for time, operation, offset, size in map(str.split, path.read_text().splitlines())
    ]
    events.sort(key=lambda event: event[0])
    # A steady load: the trace three more times, each with other workers in its roles.
    names, period_s = sorted({event[1] for event in events}), events[-1][0] - events[0][0]
    repeated_events = [
        (time + index * period_s, names[names.index(name) - index], *operation)
        for index in range(4)
        for time, name, *operation in events
    ]
    policies = [Policy(0, 30), Policy(0, 30, is_first_fit=True), Policy(0, 2), Policy(0, 1)]
    policies += [Policy(1 / 16, 0.25), Policy(1 / 8, 0)]
    policies += [
        Policy(share, delay_s, True) for share in (0, 1 / 16, 1 / 8) for delay_s in (0, 0.25)
    ]
    for policy in policies:
        counts = replay_events(events, policy, limit_count)
        peak_count, fresh_count, _ = replay_events(repeated_events, policy, limit_count)
        counts += peak_count, (fresh_count - counts[1]) / 3
        sizes_gb = [round(count * REGION_SIZE / 1e9, 2) for count in counts]
        print(tuple(policy), "GB peak, fresh, cold; steady peak, fresh:", *sizes_gb)


if __name__ == "__main__":
    main()
