"""Refuses the tasks that no worker of their pool has ever fitted."""

from collections.abc import Collection, Iterable

from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.plan import Plan, ReturnedGraph, TaskTemplate
from caravel.protocol.resources import Resources, format_resources, has_resources
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.runs.record import RunRecord
from caravel.store.state import ShardState

Capacity = tuple[int, int, Resources]  # A worker's slot count, memory limit and resources.


def check_needs(plan: Plan, pool: str, registry: WorkerRegistry, state: ShardState) -> None:
    """Refuse a task that fits no worker of its pool. A pool without workers may yet get one."""
    if reason := _find_unmet_need(plan.templates, plan, pool, registry, state):
        raise InvalidArgumentError(reason)


def check_returned_needs(
    graph: ReturnedGraph, record: RunRecord, registry: WorkerRegistry, state: ShardState
) -> None:
    """Mark a graph that no worker of the pool has ever fitted, unless its run has the same need.

    The verdict is final, so it also covers the workers that only earlier leaders have seen.
    """
    pool, templates = record.header.pool, []
    accepted_needs = {item.build_need(pool) for item in record.plan.templates}
    for template in graph.plan.templates:
        need = template.build_need(pool)
        resources = state.pool_resources.get(need.pool, ())
        sizes = state.pool_capacities.get(need.pool, ())
        if need not in accepted_needs and not any(need.fits_capacity(*x, resources) for x in sizes):
            templates.append(template)
    graph.unmet_need = _find_unmet_need(templates, record.plan, pool, registry, state)


def _find_unmet_need(
    templates: Iterable[TaskTemplate],
    plan: Plan,
    run_pool: str,
    registry: WorkerRegistry,
    state: ShardState,
) -> str | None:
    if registry.previous_worker_count > len(registry.sessions):
        return None
    for need, template in {item.build_need(run_pool): item for item in templates}.items():
        group = registry.find_group(need.pool, plan)
        if not group.sessions or group.find_subgroup(need).sessions:
            continue
        capacities = group.known_capacities
        if any(has_resources(item[2], need.resources) for item in capacities):
            if not any(need.fits_capacity(*item) for item in capacities):
                return describe_unmet_size(template, capacities, need.pool)
        elif not has_resources(state.pool_resources.get(need.pool, ()), need.resources):
            return _describe_unmet_resources(template, need.pool, state.pool_resources)
    return None


def describe_unmet_size(template: TaskTemplate, capacities: Collection[Capacity], pool: str) -> str:
    """One of `capacities` has the resources of `template`, but none also has its size."""
    cpus, memory = template.cpu_count, template.memory_size
    slots, memory_limit, _ = max(
        [item for item in capacities if has_resources(item[2], template.resources)],
        key=lambda item: (min(item[0], cpus), item[1]),
    )
    resources_text = f" with {format_resources(template.resources)}" if template.resources else ""
    return (
        f"{template.name} needs {cpus=}{f' and {memory=}' if memory else ''}, but the closest "
        f"worker of {pool=}{resources_text} has {slots=} and {memory_limit=}; lower the need, or "
        "start a larger worker with `caravel worker --slots N --memory-limit SIZE`"
    )


def _describe_unmet_resources(
    template: TaskTemplate, pool: str, pool_resources: dict[str, Resources]
) -> str:
    items = [
        f"{format_resources(x)} in pool={name!r}" for name, x in sorted(pool_resources.items())
    ]
    return (
        f"{template.name} needs {format_resources(template.resources)}, which no worker of {pool=} "
        f"has had. The existing resources, at most per worker, are: {'; '.join(items) or 'none'}. "
        "Correct `resources` or `pool`, or start a worker with `caravel worker --resource NAME=N`"
    )
