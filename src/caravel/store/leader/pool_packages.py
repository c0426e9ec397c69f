"""The workers of each pool and set of resources have their own builds, as of PyTorch for CUDA."""

from msgspec.structs import replace

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.package_versions import remove_digests
from caravel.protocol.plan import Plan, ReturnedGraph, TaskTemplate, WorkerSelector
from caravel.protocol.resources import has_resources
from caravel.protocol.worker_messages import Register
from caravel.store.leader.package_selection import select_run_versions
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.runs.run import ActiveRun


def list_selected_workers(
    registry: WorkerRegistry, plan: Plan, run_pool: str, selector: WorkerSelector
) -> list[Register]:
    pool, resources = selector
    return [
        registration
        for session in registry.sessions.values()
        if (registration := session.registration).pool == (pool or run_pool)
        and registration.python_version == plan.python_version
        and not session.heartbeat.is_draining
        and (not resources or has_resources(registration.resources, resources))
    ]


def index_templates(templates: list[TaskTemplate]) -> dict[WorkerSelector, TaskTemplate]:
    """Return the first template of each selector. The others have the same packages."""
    return {template.get_selector(): template for template in reversed(templates)}


def select_returned_versions(
    graph: ReturnedGraph, run: ActiveRun, parent: TaskTemplate, registry: WorkerRegistry
) -> None:
    """Set the versions of the returned tasks whose selector is new to their run."""
    selectors = index_templates(graph.plan.templates).keys() - {parent.get_selector()}
    if not (selectors := selectors and selectors - index_templates(run.templates).keys()):
        return
    record, versions = run.record, {}
    is_complete = len(registry.sessions) >= registry.previous_worker_count
    client_text = remove_digests(parent.package_versions)
    try:
        for selector in selectors:
            workers = list_selected_workers(registry, record.plan, record.header.pool, selector)
            versions[selector] = select_run_versions(
                client_text, parent.package_requirements, workers, is_complete
            )
    except IncompatibleVersionError as error:
        graph.unmet_need = graph.unmet_need or str(error)
    graph.plan.templates = [
        replace(item, package_versions=versions.get(item.get_selector(), ""))
        for item in graph.plan.templates
    ]
