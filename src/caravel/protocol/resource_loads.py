"""A worker's load as a task with `resources` sees it, so that one policy places all tasks."""

from msgspec.structs import replace

from caravel.protocol.placement import Backlog, Load, TaskProfile
from caravel.protocol.resources import Need, Resources


def project_load(load: Load, available: Resources, need: Need) -> Load:
    """Return a load with one slot for each task of `need` that the worker can run at once.

    Its backlogs are those of the resource that allows the fewest tasks. The worker meets `need`.
    """
    if not need.resources:
        return load
    counts = dict(available)
    name, count = min(need.resources, key=lambda item: counts[item[0]] // item[1])
    slot_count = min(counts[name] // count, load.slot_count // need.cpu_count)
    if need.memory_size:
        slot_count = min(slot_count, load.memory_limit // need.memory_size)
    backlogs = [
        Backlog(item.urgency_key, -(-item.slot_count // count), item.work_s / count)
        for item in (load.resource_backlogs or {}).get(name, ())
    ]
    return replace(
        load,
        slot_count=slot_count,
        slot_times_s=[0.0] * slot_count,
        backlogs=backlogs,
        reservations_s=[],
        move_request=None,
        lanes=[],
        resource_backlogs=None,
        suspension_offers=[],
    )


def project_profile(profile: TaskProfile) -> TaskProfile:
    """Return the profile of a task with `resources`, which takes one slot of a projected load."""
    return replace(profile, cpu_count=1, memory_size=0)
