"""When the slots of a worker become free: a sorted list of seconds from now, one per slot."""

from bisect import insort

from caravel.protocol.placement import URGENCY_MARGIN, Load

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
    slot_times_s = load.slot_times_s.copy()
    if age_s := load.age_s:
        # A task that had ended would have caused a newer report.
        slot_times_s = [time_s and max(time_s - age_s, age_s / 4) for time_s in slot_times_s]
    for backlog in load.backlogs:
        if not backlog.slot_count:
            continue
        if backlog.urgency_key <= urgency_key + URGENCY_MARGIN:
            add_tasks(slot_times_s, backlog.slot_count, backlog.work_s)
        elif not is_owner:
            for _ in range(min(backlog.slot_count, load.slot_count)):
                if slot_times_s[0] >= MOVE_LATENCY_S:
                    break
                add_tasks(slot_times_s, 1, backlog.work_s / backlog.slot_count)
    return slot_times_s
