"""Gives a run its environment: a directory with the locked packages that this worker lacks."""

import asyncio
import concurrent.futures
import contextlib
import logging
import os
import re
import signal
import socket
import subprocess
import sys
import weakref
from collections.abc import Awaitable, Callable, Mapping
from typing import TypeVar

import msgspec

from caravel.configuration.worker_settings import PackageCacheSettings
from caravel.executor.fork_server import build_task_environment
from caravel.executor.isolation import ISOLATION_SETTINGS_VARIABLE, build_installer_command
from caravel.protocol.identifiers import RunId
from caravel.protocol.package_locks import (
    INSTALL_ERROR_NAME,
    MAX_LOCK_LENGTH,
    RESERVED_NAMES,
    RESOLUTION_ERROR_NAME,
    complete_lock,
    list_locked_versions,
)
from caravel.protocol.package_versions import (
    find_unsatisfied_package,
    format_package_versions,
    parse_package_versions,
    remove_digests,
)
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.tasks import AttemptFailure
from caravel.worker.execution.coroutine_groups import CoroutineGroups
from caravel.worker.execution.installed_packages import InstalledPackages
from caravel.worker.packages.build_requests import NO_SOLUTION_EXIT_CODE, BuildRequest
from caravel.worker.packages.cache import PackageCache, compute_entry_name
from caravel.worker.scheduling.tasks import PackageEnvironment

logger = logging.getLogger(__name__)

BUILD_TIMEOUT_S = 1800.0
MAX_BUILD_ATTEMPT_COUNT = 3  # For a builder that is killed, or an entry that is evicted at once.
MAX_CONCURRENT_BUILD_COUNT = 16
MIN_CLEANUP_INTERVAL_S = 2.0  # A cleanup reads every environment's manifest.
_MAX_REASON_LENGTH = 4000
_EXACT_REQUIREMENT = re.compile(r"[^=<>~!]+==[^*,]+")

ResultT = TypeVar("ResultT")


class _BuildError(Exception):
    def __init__(self, reason: str, type_name: str = INSTALL_ERROR_NAME) -> None:
        super().__init__(reason)
        self.type_name = type_name


class PackageInstaller:
    """Implements `Installer`."""

    def __init__(self, settings: PackageCacheSettings, packages: InstalledPackages) -> None:
        self._settings = settings
        self._cache = PackageCache(settings.directory, settings.max_size)
        self._packages = packages
        self._descriptors: dict[RunId, list[int]] = {}  # Each keeps an environment in the cache.
        # By entry name. Runs that need one entry wait here, instead of each in its own process.
        self._locks = weakref.WeakValueDictionary[str, asyncio.Lock]()
        self._builds = asyncio.Semaphore(MAX_CONCURRENT_BUILD_COUNT)
        self._coroutines = CoroutineGroups()
        self._cleanup: asyncio.Task[None] | None = None
        self._needs_cleanup = False
        self._build_count = 0
        self._schedule_cleanup()

    def close(self) -> None:
        self._coroutines.cancel_all()

    def get_metrics(self) -> dict[str, float]:
        return {"worker_package_builds_total": self._build_count}

    def needs_environment(self, template: TaskTemplate) -> bool:
        return bool(
            template.package_requirements
            or self._packages.find_missing_versions(template.package_versions)
        )

    def resolve_packages(
        self, run_id: RunId, template: TaskTemplate, on_done: Callable[[str | AttemptFailure], None]
    ) -> None:
        self._start_step(run_id, self._resolve_versions, template, on_done)

    def install_packages(
        self,
        run_id: RunId,
        template: TaskTemplate,
        on_done: Callable[[PackageEnvironment | AttemptFailure], None],
    ) -> None:
        self._start_step(run_id, self._install_lock, template, on_done)

    def release_run(self, run_id: RunId) -> None:
        self._coroutines.cancel_group(run_id)
        for descriptor in self._descriptors.pop(run_id, ()):
            os.close(descriptor)
            self._schedule_cleanup()

    def _start_step(
        self,
        run_id: RunId,
        step: Callable[[RunId, TaskTemplate], Awaitable[ResultT]],
        template: TaskTemplate,
        on_done: Callable[[ResultT | AttemptFailure], None],
    ) -> None:
        async def run_step() -> None:
            try:
                result = await step(run_id, template)
            except (_BuildError, OSError, msgspec.DecodeError) as error:
                message = f"host={socket.gethostname()} cannot install the run's packages: {error}"
                logger.warning("declining run_id=%s: %s", run_id, message)
                type_name = getattr(error, "type_name", INSTALL_ERROR_NAME)
                on_done(AttemptFailure("declined", type_name, message))
            else:
                on_done(result)

        self._coroutines.start_coroutine(run_id, run_step())

    async def _resolve_versions(self, run_id: RunId, template: TaskTemplate) -> str:
        run_text, lock = template.package_versions, template.package_lock
        versions = _remove_all_digests(list_locked_versions(run_text, lock))
        requirements = template.package_requirements
        # A new run with a range of versions must find a release that was just published.
        is_exact = all(map(_EXACT_REQUIREMENT.fullmatch, requirements))
        name = compute_entry_name(
            versions, requirements, self._packages.initial_text, is_exact or run_id
        )
        text = await self._obtain_entry(name, versions, requirements, self._cache.read_resolution)
        if len(text) > MAX_LOCK_LENGTH:
            reason = f"its lock has length={len(text)}, over max_length={MAX_LOCK_LENGTH}"
            raise _BuildError(reason, RESOLUTION_ERROR_NAME)
        if not complete_lock(run_text, lock, text):
            raise _BuildError(f"uv resolved {text!r:.1000}, but the run has {versions}")
        return text

    async def _install_lock(self, run_id: RunId, template: TaskTemplate) -> PackageEnvironment:
        missing = self._packages.find_missing_versions(template.package_lock)
        # The runner checks them for each task, as it does in a run without an environment.
        lock = parse_package_versions(template.package_lock)
        own_text = format_package_versions({x: lock[x] for x in lock.keys() - missing.keys()})
        if not missing:
            return PackageEnvironment("", b"", own_text)
        for name in RESERVED_NAMES.intersection(missing):
            raise _BuildError(
                f"the run uses {name} {missing[name]}, but executors themselves run on the "
                "worker's own version; install the same one on the client and on all workers"
            )
        versions = _remove_all_digests(missing)
        name = compute_entry_name(versions)
        descriptor = await self._obtain_entry(name, versions, None, self._cache.open_environment)
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, descriptor)
            installed_text = self._cache.read_manifest(name).versions
            if change := find_unsatisfied_package(format_package_versions(missing), installed_text):
                raise _BuildError(
                    f"the index's {change.rpartition(' (')[0]} has other files than the run's; "
                    "install it from the index on the client, or publish it as a new version"
                )
            stack.pop_all()
        self._descriptors.setdefault(run_id, []).append(descriptor)
        directory = str(self._cache.get_site_directory(name))
        return PackageEnvironment(directory, bytes.fromhex(name), own_text)

    async def _obtain_entry(
        self,
        name: str,
        versions: dict[str, str],
        requirements: tuple[str, ...] | None,
        find_entry: Callable[[str], ResultT | None],
    ) -> ResultT:
        settings = self._settings
        request = BuildRequest(settings.directory, settings.max_size, name, versions, requirements)
        async with self._locks.setdefault(name, asyncio.Lock()):
            attempt_count = 0
            while (entry := find_entry(name)) is None:
                if attempt_count == MAX_BUILD_ATTEMPT_COUNT:
                    raise _BuildError(f"its build was killed in each of {attempt_count=} attempts")
                attempt_count += 1
                self._build_count += requirements is None
                try:
                    async with self._builds:
                        await _run_builder(request)
                finally:
                    self._schedule_cleanup()  # It starts after `find_entry` has locked the entry.
            return entry

    def _schedule_cleanup(self) -> None:
        async def clean_cache() -> None:
            while self._needs_cleanup:
                self._needs_cleanup = False
                try:
                    await asyncio.to_thread(self._cache.remove_unused_entries)
                except (OSError, msgspec.DecodeError) as error:
                    logger.warning("cannot clean the package cache: %s", error)
                await asyncio.sleep(MIN_CLEANUP_INTERVAL_S)

        self._needs_cleanup = True
        if self._cleanup is None or self._cleanup.done():
            self._cleanup = self._coroutines.start_coroutine("cleanup", clean_cache())


def _remove_all_digests(versions: Mapping[str, str]) -> dict[str, str]:
    return {name: remove_digests(version) for name, version in sorted(versions.items())}


async def _run_builder(request: BuildRequest) -> None:
    """Also return if the builder was killed, which leaves no entry."""
    command = [sys.executable, "-P", "-m", "caravel.worker.packages.builder"]
    if settings := os.environ.get(ISOLATION_SETTINGS_VARIABLE):
        command = build_installer_command(settings, command)
    # Unlike uvloop's subprocesses, this closes the worker's descriptors and does not copy its heap.
    process = subprocess.Popen(
        command,
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        env=build_task_environment(),
        process_group=0,
    )
    try:
        async with asyncio.timeout(BUILD_TIMEOUT_S):
            _, error_data = await _communicate(process, msgspec.json.encode(request))
    except TimeoutError:
        raise _BuildError(f"its build exceeded timeout_s={BUILD_TIMEOUT_S}") from None
    finally:
        if process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    reason = error_data.decode(errors="replace").strip()[-_MAX_REASON_LENGTH:]
    if process.returncode == NO_SOLUTION_EXIT_CODE:
        if names := [name for name in sorted(RESERVED_NAMES) if name in reason]:
            reason += f"\nExecutors always have the worker's own version of {', '.join(names)}."
        raise _BuildError(reason, RESOLUTION_ERROR_NAME)
    if process.returncode > 0:
        raise _BuildError(reason)


def _communicate(process: subprocess.Popen[bytes], data: bytes) -> Awaitable[tuple[bytes, bytes]]:
    """Use a thread of its own, since a build must not occupy the event loop's default ones."""
    threads = concurrent.futures.ThreadPoolExecutor(1)
    future = threads.submit(process.communicate, data)
    threads.shutdown(wait=False)
    return asyncio.wrap_future(future)
