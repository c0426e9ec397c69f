"""Chooses a run's package versions, and tells which workers have them or can install them."""

import contextlib
import functools
from collections import Counter
from collections.abc import Collection, Iterable, Sequence

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.identifiers import WorkerId
from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.protocol.package_locks import RESERVED_NAMES, get_requirement_name
from caravel.protocol.package_versions import (
    find_unsatisfied_package,
    format_package_versions,
    is_compatible_version,
    is_edited,
    is_pinned,
    parse_package_versions,
    remove_digests,
    remove_platform_digest,
    select_package_versions,
)
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.resources import DEFAULT_POOL
from caravel.protocol.run_data_messages import RunImports
from caravel.protocol.worker_messages import Register
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.runs.record import RunRecord


def select_run_versions(
    client_text: str, requirements: Sequence[str], workers: Sequence[Register], is_complete: bool
) -> str:
    """Prefer versions that need no build. `is_complete` is that of `select_package_versions`."""
    texts = [worker.package_versions for worker in workers]
    installers = Counter(worker.package_versions for worker in workers if worker.installs_packages)
    if not installers:
        if requirements and workers and is_complete:
            raise IncompatibleVersionError(
                f"the run has requirements={list(requirements)!r:.200}, but no worker of "
                f"pool={workers[0].pool!r} installs packages; start one with "
                "`caravel worker --install-packages`"
            )
        try:
            return select_package_versions(client_text, texts, is_complete)
        except IncompatibleVersionError as error:
            if workers[0].pool == DEFAULT_POOL:
                raise
            raise IncompatibleVersionError(f"in pool={workers[0].pool!r}, {error}") from None
    if not requirements:
        with contextlib.suppress(IncompatibleVersionError):
            text = select_package_versions(client_text, texts, True)
            if all(map(is_pinned, parse_package_versions(text).values())):
                return text
    return _select_installable_versions(client_text, requirements, installers.most_common(1)[0][0])


def _select_installable_versions(
    client_text: str, requirements: Iterable[str], worker_text: str
) -> str:
    """Keep the worker's compatible builds, which no index may have, and else the client's."""
    versions, worker_versions = {}, parse_package_versions(worker_text)
    required_names = set(map(get_requirement_name, requirements))
    for name, version in parse_package_versions(client_text).items():
        worker_version, release = worker_versions.get(name, ""), remove_digests(version)
        is_usable = bool(worker_version) and is_compatible_version(worker_version, version)
        # A requirement may exclude the worker's patch release.
        if is_usable and (name not in required_names or remove_digests(worker_version) == release):
            versions[name] = worker_version
        elif name in RESERVED_NAMES:
            raise IncompatibleVersionError(
                f"the tasks use {name} {release}, but the workers' executors themselves run on "
                f"{name} {remove_digests(worker_version)}; install that version on the client"
            )
        elif is_edited(version):
            raise IncompatibleVersionError(
                f"the client's {name} {release} has edited files, which no package index has; "
                "reinstall it, or install it with `pip install --editable` to send its code"
            )
        else:
            versions[name] = remove_platform_digest(version)
    return format_package_versions(versions)


def has_run_packages(worker: Register, template: TaskTemplate) -> bool:
    """Return whether the worker, at its start, could run `template` without a build."""
    return not template.package_requirements and _has_versions(
        template.package_versions, worker.package_versions
    )


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def _has_versions(run_text: str, worker_text: str) -> bool:
    return not find_unsatisfied_package(run_text, worker_text)


def can_provide_packages(worker: Register, template: TaskTemplate) -> bool:
    return worker.installs_packages or has_run_packages(worker, template)


def describe_package_wait(
    record: RunRecord, owner_ids: Collection[WorkerId | None], registry: WorkerRegistry
) -> str | None:
    """`owner_ids` own the run's ready tasks."""
    owners = [registry.sessions[item] for item in owner_ids if item in registry.sessions]
    if owners and all(record.header.run_id in x.heartbeat.installing_run_ids for x in owners):
        return f"its tasks wait for worker_count={len(owners)} to build its package environment"
    for template_index in record.declines if None in owner_ids else ():
        template = record.plan.templates[template_index]
        group = registry.find_capable_group(template.build_need(record.header.pool), record.plan)
        if not any(can_provide_packages(item.registration, template) for item in group.sessions):
            names = remove_digests(template.package_versions).split()
            text = ", ".join([*names, *template.package_requirements])
            return (
                f"no connected worker has its packages ({text:.300}); start one that has them, "
                "or `caravel worker --install-packages`"
            )
    return None


def find_changed_requirement(imports: RunImports, requirements: Sequence[str]) -> str | None:
    """Describe a requirement that only one of the reused run and the new run has."""
    if names := sorted(set(requirements).symmetric_difference(imports.package_requirements)):
        change = "newly" if names[0] in requirements else "no longer"
        return f"{names[0]} ({change} required)"
    return None
