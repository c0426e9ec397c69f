"""Pins a package whose exact version was unknown at submission, at the first commit that has it."""

from msgspec.structs import replace

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.package_versions import (
    format_package_versions,
    parse_package_versions,
    satisfies_version,
)
from caravel.protocol.tasks import AttemptFailure
from caravel.protocol.worker_messages import CommitTask
from caravel.store.runs.run import ActiveRun


def pin_package_versions(run: ActiveRun, command: CommitTask) -> AttemptFailure | None:
    """Return a decline if an earlier commit has pinned other versions than those of `command`."""
    template = run.get_template(command.task_index)
    run_versions = parse_package_versions(template.package_versions)
    used_versions = parse_package_versions(command.output.package_versions)
    for name, version in used_versions.items():
        if not satisfies_version(version, run_versions.get(name, version)):
            message = (
                f"the run uses {name} {run_versions[name]}, but worker_id={command.worker_id} has "
                f"{version=}; install one version on all workers, then retry the run"
            )
            return AttemptFailure("declined", IncompatibleVersionError.__name__, message)
    if (versions := {**run_versions, **used_versions}) != run_versions:
        text = format_package_versions(versions)
        run.templates[:] = [
            replace(item, package_versions=text)
            if item.get_selector() == template.get_selector()
            else item
            for item in run.templates
        ]
        vars(run).pop("template_indices", None)
    return None
