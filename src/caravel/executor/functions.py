"""The executor's loaded functions. They all belong to one environment."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

from caravel.executor.context.activation import ActiveContext
from caravel.executor.environment import Environment
from caravel.executor.function_literals import FunctionLiterals, map_literals
from caravel.executor.user_directories import select_temporary_directory
from caravel.protocol.executor_messages import DataSource, FunctionCode, FunctionKey
from caravel.protocol.identifiers import BlobId, RunId
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.modules.stored_environment import (
    EnvironmentSpec,
    StoredSetup,
    decode_environment,
)
from caravel.serialization.task_state.deferred_setups import select_deferred_setups
from caravel.serialization.task_state.private_function import PrivateFunction
from caravel.serialization.task_state.purity import PurityProof


class FunctionCache:
    def __init__(
        self, copy_data: Callable[[DataSource], bytes], on_setup: Callable[[], None] = lambda: None
    ) -> None:
        self._on_setup = on_setup
        self.context: ActiveContext | None = None
        self.environment_spec = EnvironmentSpec()
        self._copy_data = copy_data
        self._user_key = b""
        self._environment_data: bytes | None = None
        self._environment: Environment | None = None
        self._pending_setups: list[StoredSetup] = []
        self._deferred_setups: list[StoredSetup] = []  # Those that no task has needed yet.
        self._functions: dict[BlobId, PrivateFunction] = {}
        self.preloaded_ids: set[BlobId] = set()  # No task has brought their code yet.
        self._run_ids: dict[BlobId, RunId] = {}  # Of each function's last call.
        self._literals = FunctionLiterals(copy_data)

    def prepare_function(
        self,
        key: FunctionKey,
        code: FunctionCode | None,
        run_id: RunId,
        literals: Sequence[DataSource] = (),
    ) -> Callable[..., Any]:
        """Apply the function's context and state, and return the function, for one call."""
        function_id, _ = key
        if code is not None and function_id in self.preloaded_ids:
            self.preloaded_ids.remove(function_id)
        elif code is not None:
            self._add_environment(code)
            self._functions[function_id] = PrivateFunction(self._copy_data(code.function))
            self._run_ids.pop(function_id, None)
        environment = self._environment or self._load_environment()
        assert self.context is not None
        self.context.prepare_task()
        if self._pending_setups:
            self._run_setups(environment, self.context)
        function = self._functions[function_id]
        if function.deferred_keys and function_id not in self._run_ids:
            self._run_deferred_setups(function, environment, self.context)
        environment.hide_modules(function.unimported_names)
        if (previous_run_id := self._run_ids.get(function_id)) != run_id:
            if previous_run_id is None:
                self._load_requirements(function, literals, environment, self.context)
            function.discard_cached_results()
            self._run_ids[function_id] = run_id
        return function.prepare_call()

    def get_guarded_locks(self, key: FunctionKey) -> Sequence[object]:
        """A run of 0.5.0 or earlier finishes without this guard."""
        is_guarded = self.environment_spec.refuses_unsafe_copies
        return self._functions[key[0]].get_locks() if is_guarded else ()

    def prove_purity(self, key: FunctionKey) -> PurityProof | None:
        """Return a valid proof for the function that was just prepared, if there is one."""
        return self._functions[key[0]].prove_purity()

    def preload_function(
        self, key: FunctionKey, code: FunctionCode, run_id: RunId, may_run_setups: bool
    ) -> None:
        """Do what `prepare_function` would do for a task without literals, as far as allowed."""
        self._add_environment(code)
        environment = self._environment or self._load_environment()
        assert self.context is not None
        self.context.prepare_task()
        if self._pending_setups and may_run_setups:
            self._run_setups(environment, self.context)
        if code.function and not (self._pending_setups or self._needs_deferred_setup(code)):
            self.prepare_function(key, code, run_id)
            self.preloaded_ids.add(key[0])

    def _needs_deferred_setup(self, code: FunctionCode) -> bool:
        return bool(
            self._deferred_setups and PrivateFunction(self._copy_data(code.function)).deferred_keys
        )

    def _add_environment(self, code: FunctionCode) -> None:
        if code.user_key != self._user_key:
            select_temporary_directory(code.user_key)
            self._user_key = code.user_key
        if code.environment is not None and self._environment is None:
            self._environment_data = self._copy_data(code.environment)

    def _load_environment(self) -> Environment:
        data = self._environment_data
        spec = EnvironmentSpec() if data is None else decode_environment(data)
        self.context = self.context or ActiveContext(spec.context, spec.refuses_unsafe_copies)
        self.environment_spec, running_task.capture_context = spec, self.context.capture_context
        running_task.format_version = spec.output_format_version
        running_task.read_settings = self.context.settings.read_settings
        running_task.count_accesses = self.context.settings.count_accesses
        environment = Environment(spec)
        environment.install_modules()
        environment.load_version_1_state()
        self.context.search_path.keep_changes()
        self._pending_setups = [item for item in spec.setups if not item.is_deferred]
        self._deferred_setups = [item for item in spec.setups if item.is_deferred]
        if environment.import_count:
            self.context.keep_changes()
        self._environment, self._environment_data = environment, None
        return environment

    def _run_setups(self, environment: Environment, context: ActiveContext) -> None:
        """A setup function that fails runs again for the next task."""
        while self._pending_setups:
            environment.run_setup(self._pending_setups[0])
            del self._pending_setups[0]
        context.keep_changes()

    def _run_deferred_setups(
        self, function: PrivateFunction, environment: Environment, context: ActiveContext
    ) -> None:
        for setup in select_deferred_setups(self._deferred_setups, function.deferred_keys):
            environment.run_setup(setup)
            self._deferred_setups.remove(setup)
            context.keep_changes()
            self._on_setup()

    def _load_requirements(
        self,
        function: PrivateFunction,
        literals: Sequence[DataSource],
        environment: Environment,
        context: ActiveContext,
    ) -> None:
        sources = literals[len(literals) - len(function.literal_blob_ids) :]
        own_literals = self._literals.add_literals(function.literal_blob_ids, sources)
        function.load_literals = functools.partial(map_literals, own_literals)
        import_count = environment.import_count
        function.import_modules()
        if environment.import_count != import_count:
            context.keep_changes()

    def evict_function(self, key: FunctionKey) -> None:
        self._functions.pop(key[0], None)
        self._run_ids.pop(key[0], None)
