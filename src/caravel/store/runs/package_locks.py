"""Fixes a run's lock by compare-and-swap: the first resolution that fits its versions wins."""

from msgspec.structs import replace

from caravel.protocol.package_locks import complete_lock, get_requirement_name, is_lock_complete
from caravel.protocol.package_versions import (
    format_package_versions,
    parse_package_versions,
    remove_digests,
)
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.worker_messages import CommandResult, LockPackages
from caravel.store.runs.run import ActiveRun


def lock_packages(run: ActiveRun, command: LockPackages) -> CommandResult:
    """The tasks with equal versions share a lock. Those of another pool may have other versions."""
    template = run.get_template(command.task_index)
    run_text, lock = previous_texts = template.package_versions, template.package_lock
    lock = lock or _inherit_lock(run, template)
    if not is_lock_complete(lock, run_text):
        lock = complete_lock(run_text, lock, command.resolved_versions) or lock
    if lock != template.package_lock and is_lock_complete(lock, run_text):
        # Workers that use their own packages must have the lock's versions too.
        versions = parse_package_versions(lock)
        run_text = format_package_versions(
            {name: versions[name] for name in parse_package_versions(run_text)}
        )
        run.templates[:] = [
            replace(item, package_versions=run_text, package_lock=lock)
            if (item.package_versions, item.package_lock) == previous_texts
            else item
            for item in run.templates
        ]
        vars(run).pop("template_indices", None)
    return CommandResult(command.request_id, [], [], locked_packages=(run_text, lock))


def _inherit_lock(run: ActiveRun, template: TaskTemplate) -> str:
    """Return the part of another pool's lock that this one must share: the required packages."""
    locks = {x.package_versions: x.package_lock for x in run.templates if x.package_lock}
    if not locks or template.package_versions in locks:
        return locks.get(template.package_versions, "")
    names = set(map(get_requirement_name, template.package_requirements))
    names -= parse_package_versions(template.package_versions).keys()
    versions = parse_package_versions(remove_digests(next(iter(locks.values()))))
    # A local version, such as "2.13.0+cpu", is a build for one kind of machine.
    return format_package_versions(
        {
            name: version
            for name, version in versions.items()
            if name in names and "+" not in version
        }
    )
