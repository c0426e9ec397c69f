"""Fixes a run's lock by compare-and-swap: the first resolution that fits its versions wins."""

from msgspec.structs import replace

from caravel.protocol.package_locks import complete_lock, is_lock_complete
from caravel.protocol.package_versions import format_package_versions, parse_package_versions
from caravel.protocol.worker_messages import CommandResult, LockPackages
from caravel.store.runs.run import ActiveRun


def lock_packages(run: ActiveRun, command: LockPackages) -> CommandResult:
    """The tasks with equal versions share a lock. Those of another pool may have other versions."""
    template = run.get_template(command.task_index)
    run_text, lock = template.package_versions, template.package_lock
    if not is_lock_complete(lock, run_text) and (
        new_lock := complete_lock(run_text, lock, command.resolved_versions)
    ):
        previous_texts = run_text, lock
        lock, versions = new_lock, parse_package_versions(new_lock)
        # Workers that use their own packages must have the lock's versions too.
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
