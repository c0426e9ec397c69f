"""A run's requirements, and its lock: the version of every package that its environment has.

A lock has the text form of `package_versions`, and the digests of the packages that the run pins.
"""

import re

from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.package_versions import (
    format_package_versions,
    is_pinned,
    parse_package_versions,
    remove_digests,
    satisfies_version,
)

MAX_REQUIREMENT_COUNT = 256
MAX_REQUIREMENT_LENGTH = 200
MAX_LOCK_LENGTH = 32_768
# An executor has imported these before it knows its run, so it always has the worker's own.
RESERVED_NAMES = frozenset({"caravel-engine", "cloudpickle", "msgspec", "xxhash"})
# The types of the failures with which a worker declines a run whose environment it cannot build.
INSTALL_ERROR_NAME = "PackageInstallError"
RESOLUTION_ERROR_NAME = "PackageResolutionError"  # Other workers with that index would fail too.

_NAME = re.compile(r"[a-z0-9-]+")


def parse_requirements(value: object) -> tuple[str, ...]:
    """Return the canonical form of the argument `requirements`."""
    if value is None or value == ():
        return ()
    if not isinstance(value, list | tuple | set | frozenset):
        raise InvalidArgumentError(
            f"requirements={value!r:.80} must be a list of str, such as ['scipy==1.14.1']"
        )
    if len(value) > MAX_REQUIREMENT_COUNT:
        raise InvalidArgumentError(
            f"requirements has count={len(value)}, over max_count={MAX_REQUIREMENT_COUNT}"
        )
    return tuple(sorted(set(map(parse_requirement, value))))


def parse_requirement(text: object) -> str:
    """Return a line in which uv can find no option, URL, variable or path.

    A canonical name has no ".", so it is never taken for a file such as "a.whl".
    """
    from packaging.requirements import InvalidRequirement, Requirement
    from packaging.utils import canonicalize_name

    try:
        if not isinstance(text, str) or len(text) > MAX_REQUIREMENT_LENGTH or not text.isascii():
            raise InvalidRequirement
        item = Requirement(text.strip())
        if item.url or item.marker or any(x.operator == "===" for x in item.specifier):
            raise InvalidRequirement
    except InvalidRequirement:
        raise InvalidArgumentError(
            f"requirements has {text!r:.80}, which is not a package name with optional extras and "
            "versions, such as 'dask[array]>=2025.4'; options, URLs, paths, markers, '===' and "
            f"over max_length={MAX_REQUIREMENT_LENGTH} characters are refused"
        ) from None
    if item.name.lower().endswith((".txt", ".in")):  # An index may have "requirements-txt".
        raise InvalidArgumentError(
            f"requirements has {text!r:.80}, which is a file name; pass each of its packages"
        )
    extras = ",".join(sorted(map(canonicalize_name, item.extras)))
    return f"{canonicalize_name(item.name)}{extras and f'[{extras}]'}{item.specifier}"


def get_requirement_name(requirement: str) -> str:
    """`requirement` is a result of `parse_requirement`."""
    return _NAME.findall(requirement)[0]  # type: ignore[no-any-return]


def is_lock_complete(lock: str, run_text: str) -> bool:
    """The lock of a reused run lacks the packages that only the new run's tasks use."""
    names = parse_package_versions(lock).keys()
    return bool(lock) and names >= parse_package_versions(run_text).keys()


def list_locked_versions(run_text: str, lock: str) -> dict[str, str]:
    """Return the versions that a resolution must keep."""
    versions = dict(parse_package_versions(lock))
    for name, version in parse_package_versions(run_text).items():
        if is_pinned(version) or name not in versions:
            versions[name] = version
    return versions


def find_lock_conflict(lock: str, run_text: str) -> str | None:
    """Describe a package of `run_text` that a reused run's `lock` has in another version."""
    versions = parse_package_versions(remove_digests(lock))
    for name, version in parse_package_versions(remove_digests(run_text)).items():
        if name in versions and not satisfies_version(versions[name], version):
            return f"{name} {version} (was {versions[name]})"
    return None


def complete_lock(run_text: str, lock: str, resolved_text: str) -> str | None:
    """Return `resolved_text` with the run's digests, or None if it changes a version of the run."""
    versions = dict(parse_package_versions(resolved_text))
    for name, version in list_locked_versions(run_text, lock).items():
        if name not in versions or not satisfies_version(versions[name], remove_digests(version)):
            return None
        if is_pinned(version):
            versions[name] = version
    return format_package_versions(versions)
