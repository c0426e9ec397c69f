"""When the slots of a worker become free: a sorted list of seconds from now, one per slot."""

from bisect import insort

from caravel.protocol.placement import URGENCY_MARGIN, Backlog, Load

# From a decision until the recipient has the task.
MOVE_LATENCY_S = 0.01


def add_tasks(slot_times_s: list[float], slot_count: int, work_s: float) -> None:
    """Give `slot_count` equal parts of `work_s` to the slots that are free first."""
    duration_s = work_s / slot_count
    if slot_count > 2 * len(slot_times_s):  # They fill the first slots to one level.
        used_count = len(slot_times_s)
        total_s = sum(slot_times_s) + work_s
        while used_count > 1 and slot_times_s[used_count - 1] > total_s / used_count:
            used_count -= 1
            total_s -= slot_times_s[used_count]
        slot_times_s[:used_count] = [total_s / used_count] * used_count
        return
    for _ in range(slot_count):
        insort(slot_times_s, slot_times_s.pop(0) + duration_s)


def estimate_slot_times(load: Load, urgency_key: float, is_owner: bool) -> list[float]:
    """Return when the worker's slots are free for a further task of a run with `urgency_key`."""
    slot_times_s, age_s = load.slot_times_s.copy(), load.age_s
    if load.lanes:
        for index, (lane_key, later_s) in enumerate(load.lanes):
            if lane_key <= urgency_key + URGENCY_MARGIN:
                slot_times_s[index] += later_s
        slot_times_s.sort()
    later_backlogs = []
    for backlog in load.backlogs:
        if backlog.slot_count and backlog.urgency_key <= urgency_key + URGENCY_MARGIN:
            add_tasks(slot_times_s, backlog.slot_count, backlog.work_s)
        elif backlog.slot_count and not is_owner:
            later_backlogs.append(backlog)
    if later_backlogs:
        _fill_slots(slot_times_s, later_backlogs, load.reservations_s, age_s + MOVE_LATENCY_S)
    return apply_age(slot_times_s, age_s) if age_s and slot_times_s[-1] else slot_times_s


def apply_age(slot_times_s: list[float], age_s: float) -> list[float]:
    """A slot that has become free since the report has probably taken another task."""
    return [time_s and max(time_s - age_s, age_s / 4) for time_s in slot_times_s]


def _fill_slots(
    slot_times_s: list[float], backlogs: list[Backlog], reservations_s: list[float], until_s: float
) -> None:
    """Give `backlogs` the slots that become free within `until_s` and are not reserved then."""
    index = sum([reservation_s > until_s for reservation_s in reservations_s])
    for backlog in backlogs if index < len(slot_times_s) else ():
        for _ in range(min(backlog.slot_count, len(slot_times_s))):
            if slot_times_s[index] >= until_s:
                return
            insort(slot_times_s, slot_times_s.pop(index) + backlog.work_s / backlog.slot_count)
