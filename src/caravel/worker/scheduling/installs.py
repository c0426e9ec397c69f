"""Keeps the tasks of a run out of the queue until this worker has built the run's environment."""

import functools
from collections.abc import Callable
from typing import Protocol

from msgspec.structs import replace

from caravel.protocol.identifiers import RunId
from caravel.protocol.package_locks import is_lock_complete
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.tasks import AttemptFailure
from caravel.protocol.worker_messages import CommandResult, LockPackages
from caravel.worker.scheduling.commands import CommandSender
from caravel.worker.scheduling.dispatcher import Dispatcher
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.tasks import (
    INSTALLING,
    QUEUED,
    LocalRun,
    LocalTask,
    PackageEnvironment,
)


class Installer(Protocol):
    """It never calls `on_done` from inside a call, or after the runner has released the run."""

    def needs_environment(self, template: TaskTemplate, /) -> bool: ...

    def resolve_packages(
        self,
        run_id: RunId,
        template: TaskTemplate,
        on_done: Callable[[str | AttemptFailure], None],
        /,
    ) -> None:
        """Find the versions of a `LockPackages` command."""

    def install_packages(
        self,
        run_id: RunId,
        template: TaskTemplate,
        on_done: Callable[[PackageEnvironment | AttemptFailure], None],
        /,
    ) -> None:
        """Build `template.package_lock`, and keep the environment until the run's release."""


class PackageInstalls:
    """A worker proposes its own resolution, but builds only the lock that the run's log has."""

    def __init__(
        self,
        state: WorkerState,
        host: SchedulerHost,
        installer: Installer,
        commands: CommandSender,
        dispatcher: Dispatcher,
        on_change: Callable[[], None],
    ) -> None:
        self._state = state
        self._host = host
        self._installer = installer
        self._commands = commands
        self._dispatcher = dispatcher
        self._on_change = on_change

    def admit_task(self, task: LocalTask) -> None:
        """Call this for each task that the worker has just queued."""
        run, template = task.run, task.spec.template
        if environment := run.environments.get(key := template.package_versions):
            _bind_environment(task, environment)
        elif key in run.environments or self._installer.needs_environment(template):
            self._state.set_task_state(task, INSTALLING)
            if key not in run.environments:
                run.environments[key] = None
                self._state.installing_runs.setdefault(run, self._host.get_time())
                self._prepare_environment(task, template)

    def _prepare_environment(self, task: LocalTask, template: TaskTemplate) -> None:
        run, spec = task.run, task.spec
        finish_install = functools.partial(
            self._finish_install, run, spec.template.package_versions
        )

        def handle_resolution(outcome: str | AttemptFailure) -> None:
            if isinstance(outcome, AttemptFailure):
                finish_install(outcome)
                return
            worker_id, request_id = self._state.worker_id, self._commands.generate_request_id()
            command = LockPackages(worker_id, request_id, run.run_id, spec.task_index, outcome)
            self._commands.send_command(command, handle_result)

        def handle_result(_: None, result: CommandResult) -> None:
            # The lock is still incomplete if a commit has pinned another version meanwhile.
            if result.locked_packages and self._state.runs.get(run.run_id) is run:
                text, lock = result.locked_packages
                self._prepare_environment(
                    task, replace(template, package_versions=text, package_lock=lock)
                )

        if is_lock_complete(template.package_lock, template.package_versions):
            self._installer.install_packages(run.run_id, template, finish_install)
        else:
            self._installer.resolve_packages(run.run_id, template, handle_resolution)

    def _finish_install(
        self, run: LocalRun, key: str, outcome: PackageEnvironment | AttemptFailure
    ) -> None:
        tasks = [
            task
            for task in run.tasks.values()
            if task.state is INSTALLING and task.spec.template.package_versions == key
        ]
        del run.environments[key]
        if None not in run.environments.values():
            del self._state.installing_runs[run]
        if isinstance(outcome, AttemptFailure):
            for task in tasks:
                if task.state is INSTALLING:  # A draining worker drops the others after the first.
                    self._dispatcher.handle_task_failure(task.spec, outcome)
            return
        run.environments[key] = outcome
        for task in sorted(tasks, key=lambda task: task.order):
            _bind_environment(task, outcome)
            self._state.set_task_state(task, QUEUED)
        self._on_change()


def _bind_environment(task: LocalTask, environment: PackageEnvironment) -> None:
    """Leave in the spec what the runner must still check, and give it executors of its own."""
    spec, client_key = task.spec, task.spec.template.client_key
    spec.package_directory = environment.directory
    spec.template = replace(
        spec.template,
        client_key=client_key and client_key + environment.key,
        package_versions=environment.own_versions,
        package_requirements=(),
        package_lock="",
    )
