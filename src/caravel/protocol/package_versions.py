"""The package versions of a client, a worker or a run, and the choice of a run's versions.

Their text form is "numpy==2.4.6#b01f3a9c2 pandas==3.1.*". A digest of the installed files follows
"#"; it starts with "p" if it is portable, meaning equal on all platforms. A version such as "3.1.*"
is not pinned: no connected worker had the package at submission. The first commit of a worker that
has it then pins it. A digest of edited files follows the first one, after "x" or "y". One of
replaced native libraries is last, after "z". Only `reuse` compares it: an image may strip them.
"""

import functools
import re
from collections import Counter
from collections.abc import Iterable, Mapping

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT

_WILDCARD_SUFFIX = ".*"
_DIGEST = re.compile(r"#\w+")
_EDIT_DIGEST = re.compile(r"#[pb][0-9a-f]+([xy][0-9a-f]+)")
_LIBRARY_DIGEST = re.compile(r"(#b[0-9a-fxy]+)z[0-9a-f]+$")


def format_package_versions(versions: Mapping[str, str]) -> str:
    return " ".join(f"{name}=={version}" for name, version in sorted(versions.items()))


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def parse_package_versions(text: str) -> Mapping[str, str]:
    return dict(item.partition("==")[::2] for item in text.split())


def append_digest(version: str, digest: bytes, is_portable: bool) -> str:
    return f"{version}#{'p' if is_portable else 'b'}{digest[:6].hex()}"


def append_edit_digest(version: str, digest: bytes, has_data_edits: bool) -> str:
    """`digest` covers the files that differ from their installation, on any platform."""
    return f"{version}{'y' if has_data_edits else 'x'}{digest[:6].hex()}"


def append_library_digest(version: str, digest: bytes) -> str:
    return f"{version}z{digest[:6].hex()}"


def _remove_library_digest(version: str) -> str:
    return _LIBRARY_DIGEST.sub(r"\1", version)


def _get_edit_digest(version: str) -> str:
    return match[1] if (match := _EDIT_DIGEST.search(version)) else ""


def remove_digests(text: str) -> str:
    return _DIGEST.sub("", text)


def remove_platform_digest(version: str) -> str:
    return version.partition("#b")[0]


def is_edited(version: str) -> bool:
    return bool(_get_edit_digest(version))


def is_pinned(required_version: str) -> bool:
    return not required_version.endswith(_WILDCARD_SUFFIX)


def satisfies_version(version: str | None, required_version: str) -> bool:
    """`version` is None for a package that is not installed."""
    if not is_pinned(required_version):
        return version is None or _convert_to_wildcard(version) == required_version
    if version is None:
        return False
    version, required_version = map(_remove_library_digest, (version, required_version))
    # Runs before 0.4.0 have no digests. In 0.4.0, the first digest alone covers edits of sources.
    edit_digest = _get_edit_digest(version)
    short_version = version.removesuffix(edit_digest) if edit_digest.startswith("x") else version
    return required_version in (version, short_version, remove_digests(version))


def select_package_versions(
    client_text: str, worker_texts: Iterable[str], is_complete: bool
) -> str:
    """Return the exact versions of the most workers that match the client's major and minor ones.

    `is_complete` is False while workers are still connecting to a new leader.
    """
    if not (client_versions := parse_package_versions(client_text)):
        return ""
    wildcards = {name: _convert_to_wildcard(version) for name, version in client_versions.items()}
    worker_counts: Counter[str] = Counter()
    installed_names: set[str] = set()
    for text, worker_count in Counter(worker_texts).items():
        versions = parse_package_versions(text)
        used_versions = {name: versions[name] for name in wildcards if name in versions}
        installed_names.update(used_versions)
        worker_counts[format_package_versions(used_versions)] += worker_count
    differences = []
    for text in sorted(worker_counts, key=lambda text: (-worker_counts[text], text != client_text)):
        versions = parse_package_versions(text)
        mismatches = [
            _describe_mismatch(name, versions.get(name, "not installed"), client_versions[name])
            for name in sorted(installed_names)
            if name not in versions
            or not is_compatible_version(versions[name], client_versions[name])
        ]
        if not mismatches:
            return format_package_versions({**wildcards, **versions})
        differences.append(f"{', '.join(mismatches)} on worker_count={worker_counts[text]}")
    if differences and is_complete:
        raise IncompatibleVersionError(
            "no worker has the client's major and minor versions of the packages that the tasks "
            f"use: {'; '.join(differences)}. Install the "
            "workers' versions on the client, or start workers with --install-packages"
        )
    return format_package_versions(wildcards)


def pin_reused_versions(selected_text: str, client_text: str, reused_text: str) -> str:
    """Pin the packages that workers had not reported, if the client has those of the reused run."""
    versions = dict(parse_package_versions(selected_text))
    client_versions = parse_package_versions(client_text)
    for name, version in parse_package_versions(reused_text).items():
        if client_versions.get(name) == version and not is_pinned(versions[name]):
            versions[name] = version
    return format_package_versions(versions)


def find_unsatisfied_package(run_text: str, installed_text: str) -> str | None:
    """Return a package that `run_text` pins and that `installed_text` lacks in that build."""
    versions = parse_package_versions(installed_text)
    for name, run_version in parse_package_versions(run_text).items():
        if is_pinned(run_version) and not satisfies_version(versions.get(name), run_version):
            return _describe_change(name, run_version, versions.get(name, "not installed"))
    return None


def _describe_change(name: str, old_version: str, new_version: str) -> str:
    old_release, new_release = remove_digests(old_version), remove_digests(new_version)
    change = "reinstalled" if old_release == new_release else f"was {old_release}"
    return f"{name} {new_release} ({change})"


def find_changed_package(old_text: str, new_text: str) -> str | None:
    """Return the name and versions of a package that both texts have in different builds."""
    new_versions = parse_package_versions(new_text)
    for name, old_version in parse_package_versions(old_text).items():
        if (new_version := new_versions.get(name, old_version)) != old_version:
            return _describe_change(name, old_version, new_version)
    return None


def find_replaced_library(old_text: str, client_text: str) -> str | None:
    """Return a package of `old_text` whose native library the client has replaced in that build."""
    old_versions = parse_package_versions(old_text)
    for name, version in parse_package_versions(client_text).items():
        build, old_version = _remove_library_digest(version), old_versions.get(name, version)
        if version not in (build, old_version) and _remove_library_digest(old_version) == build:
            return f"{name} {remove_digests(version)} (with a replaced native library)"
    return None


def _describe_mismatch(name: str, version: str, client_version: str) -> str:
    release, client_release = remove_digests(version), remove_digests(client_version)
    detail = ", with other code" if release == client_release else ""
    return f"{name} {release} (client: {client_release}{detail})"


def is_compatible_version(version: str, client_version: str) -> bool:
    if _get_edit_digest(client_version) not in ("", _get_edit_digest(version)):
        return False
    release, _, digest = version.partition("#p")
    client_release, _, client_digest = client_version.partition("#p")
    if digest and client_digest and release == client_release:
        return digest == client_digest
    return _convert_to_wildcard(version) == _convert_to_wildcard(client_version)


def _convert_to_wildcard(version: str) -> str:
    major, minor, *_ = *re.findall(r"\d+", remove_digests(version)), "0", "0"
    return f"{major}.{minor}{_WILDCARD_SUFFIX}"
