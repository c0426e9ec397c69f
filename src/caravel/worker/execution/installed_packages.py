"""Declines the tasks of runs that are pinned to other package versions than this worker's."""

import socket
import time

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.package_versions import (
    format_package_versions,
    is_pinned,
    parse_package_versions,
    satisfies_version,
)
from caravel.protocol.tasks import TaskFailure
from caravel.serialization.context.distributions import read_installed_versions

RESCAN_INTERVAL_S = 1.0


class InstalledPackages:
    """After an upgrade in place, an executor may have either version, so both must match."""

    def __init__(self) -> None:
        self._initial_versions = self._current_versions = read_installed_versions()
        self._scanned_at = time.monotonic()
        self._mismatches: dict[str, str | None] = {}
        self._unpinned_texts: dict[str, str] = {}

    def check_versions(self, required_text: str) -> TaskFailure | None:
        if not required_text:
            return None
        if (now := time.monotonic()) - self._scanned_at >= RESCAN_INTERVAL_S:
            self._current_versions, self._scanned_at = read_installed_versions(), now
            self._initial_versions = {**self._current_versions, **self._initial_versions}
            self._mismatches.clear()
            self._unpinned_texts.clear()
        if required_text not in self._mismatches:
            self._mismatches[required_text] = self._describe_mismatch(required_text)
        if message := self._mismatches[required_text]:
            return TaskFailure("declined", IncompatibleVersionError.__name__, message)
        return None

    def describe_unpinned_versions(self, required_text: str) -> str:
        if required_text not in self._unpinned_texts:
            self._unpinned_texts[required_text] = format_package_versions(
                {
                    name: self._initial_versions[name]
                    for name, required_version in parse_package_versions(required_text).items()
                    if not is_pinned(required_version) and name in self._initial_versions
                }
            )
        return self._unpinned_texts[required_text]

    def _describe_mismatch(self, required_text: str) -> str | None:
        for name, required_version in parse_package_versions(required_text).items():
            for version in (self._initial_versions.get(name), self._current_versions.get(name)):
                if not satisfies_version(version, required_version):
                    return (
                        f"the run uses {name} {required_version}, but the worker on "
                        f"host={socket.gethostname()} has {version=}; restart workers after "
                        "changing their packages, then retry the run"
                    )
                required_version = version or required_version
        return None
