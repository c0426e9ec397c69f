"""Declines the tasks of runs that are pinned to other package versions than this worker's."""

import contextlib
import os
import socket
import sys
import time

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.package_versions import (
    format_package_versions,
    is_pinned,
    parse_package_versions,
    satisfies_version,
)
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.tasks import AttemptFailure
from caravel.serialization.context.distributions import read_installed_versions

RESCAN_INTERVAL_S = 1.0


class InstalledPackages:
    """After an upgrade in place, an executor may have either version, so both must match."""

    def __init__(self) -> None:
        self._modification_times = _read_modification_times()
        self._initial_versions = self._current_versions = read_installed_versions()
        self.initial_text = format_package_versions(self._initial_versions)
        self._scanned_at = time.monotonic()
        self._missing_versions: dict[str, dict[str, str]] = {}
        self._mismatches: dict[str, str | None] = {}
        self._unpinned_texts: dict[str, str] = {}

    def check_template(self, template: TaskTemplate) -> AttemptFailure | None:
        """The scheduler has removed the requirements of a task that has an environment."""
        if template.package_requirements:
            message = (
                f"the run has requirements, but the worker on host={socket.gethostname()} was "
                "started without --install-packages"
            )
            return AttemptFailure("declined", IncompatibleVersionError.__name__, message)
        return self.check_versions(template.package_versions)

    def find_missing_versions(self, required_text: str) -> dict[str, str]:
        """Return the items of `required_text` that this worker lacks, or has in another build."""
        if time.monotonic() - self._scanned_at >= RESCAN_INTERVAL_S:
            self._rescan_versions()
        if required_text not in self._missing_versions:
            self._missing_versions[required_text] = {
                name: version
                for name, version in parse_package_versions(required_text).items()
                if name not in self._current_versions
                or self._describe_mismatch(f"{name}=={version}")
            }
        return self._missing_versions[required_text]

    def check_versions(self, required_text: str) -> AttemptFailure | None:
        if not required_text:
            return None
        if time.monotonic() - self._scanned_at >= RESCAN_INTERVAL_S:
            self._rescan_versions()
        if required_text not in self._mismatches:
            self._mismatches[required_text] = self._describe_mismatch(required_text)
        if message := self._mismatches[required_text]:
            return AttemptFailure("declined", IncompatibleVersionError.__name__, message)
        return None

    def _rescan_versions(self) -> None:
        """A scan costs as much as several tasks, so it is skipped if no directory has changed."""
        self._scanned_at = time.monotonic()
        if (modification_times := _read_modification_times()) != self._modification_times:
            self._modification_times = modification_times
            self._current_versions = read_installed_versions()
            self._initial_versions = {**self._current_versions, **self._initial_versions}
        self._mismatches.clear()
        self._missing_versions.clear()
        self._unpinned_texts.clear()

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


def _read_modification_times() -> list[object]:
    times: list[object] = []
    for directory in sys.path:
        with contextlib.suppress(OSError):
            modified_at = os.stat(directory).st_ctime
            # A second change within the timestamps' resolution would not show.
            is_recent = abs(time.time() - modified_at) < RESCAN_INTERVAL_S
            times.append(object() if is_recent else modified_at)
    return times
