"""The tree of a machine's templates. Each is a fork of its parent that has imported more modules.

A request gets no module that it did not ask for, because an import can change other libraries.
"""

import asyncio
import functools
import importlib.machinery
import os
import time
from collections.abc import Callable, Coroutine, Hashable, Iterator
from typing import Any

from caravel.executor.templates.handles import TemplateHandle, TemplateImportError
from caravel.executor.templates.import_variables import is_import_variable
from caravel.protocol import limits
from caravel.protocol.template_messages import SpawnerAddress, SpawnerRequest, Variables
from caravel.serialization.adapters.variables import build_library_variables

# A request needs its template for at most this long after it last selected it.
_MIN_LIFETIME_S = 2.0


class _Requirements:
    """What a template must have, and may have, to serve `request`."""

    def __init__(self, request: SpawnerRequest) -> None:
        self.settings = request.settings
        self.library_variables = build_library_variables(request.settings)
        default_values = {**os.environb, **dict(self.library_variables)}
        self.variables: Variables = tuple(
            (name, value) for name, value in request.variables if default_values.get(name) != value
        )
        self.private_key = request.owner, self.variables
        self.module_names = dict.fromkeys(
            _order_modules(request.module_names) + _order_modules(request.lazy_module_names)
        )

    def accepts_variables(self, template: TemplateHandle) -> bool:
        if template.private_key is not None:
            return template.private_key == self.private_key
        description = template.description
        return not template.imported_names or not any(
            is_import_variable(name, description.variable_names, description.module_names)
            for name, _ in self.variables
        )

    def list_candidates(self, parent: TemplateHandle) -> list[TemplateHandle]:
        """Return the children of `parent` that have only requested modules."""
        return [
            child
            for child in parent.children
            if child.settings == self.settings
            and child.imported_names <= self.module_names.keys()
            and child.is_running()
        ]

    def iterate_matches(self, parent: TemplateHandle) -> Iterator[TemplateHandle]:
        for child in filter(self.accepts_variables, self.list_candidates(parent)):
            yield from self.iterate_matches(child)
        yield parent


class TemplateRegistry:
    def __init__(self, root: TemplateHandle, max_size: int) -> None:
        self._root = root
        self._max_size = max_size
        self._forks: dict[Hashable, asyncio.Task[None]] = {}
        # When to try again each import that templates could not do. Executors do it meanwhile.
        self._retry_times: dict[Hashable, float] = {}

    async def find_spawner(self, request: SpawnerRequest) -> SpawnerAddress:
        """Build the templates that `request` lacks. Raises `OSError` if a fork fails."""
        requirements = _Requirements(request)
        while True:
            matches = requirements.iterate_matches(self._root)
            template = max(matches, key=lambda match: len(match.description.module_names))
            _mark_used(template)
            missing_names = [
                name
                for name in requirements.module_names
                if name not in template.description.module_names
                and (name, request.settings, None) not in self._retry_times
                and (name, request.settings, requirements.private_key) not in self._retry_times
            ]
            if missing_names or template is self._root:
                await self._extend_template(template, requirements, missing_names)
            elif template.spawner is None or not template.spawner.is_running():
                await self._share_fork(template, functools.partial(_add_spawner, template))
            else:
                return SpawnerAddress(template.spawner.path)

    def evict_templates(self) -> None:
        now = time.monotonic()
        self._retry_times = {key: end for key, end in self._retry_times.items() if end > now}
        for template in self._root.list_descendants():
            is_private = template.private_key is not None
            timeout_s = (
                limits.PRIVATE_TEMPLATE_IDLE_TIMEOUT_S
                if is_private
                else limits.TEMPLATE_IDLE_TIMEOUT_S
            )
            if now - template.used_at > timeout_s or not template.is_running():
                template.close()
        # A template is used whenever its descendants are, so it follows them in this order.
        templates = sorted(self._root.list_descendants(), key=lambda template: template.used_at)
        _close_excess(templates, limits.MAX_TEMPLATE_COUNT, self._max_size, now)
        idle_time = now - limits.TEMPLATE_ACTIVE_DURATION_S
        templates = [item for item in templates if item.used_at < idle_time and item.is_running()]
        _close_excess(templates, limits.MAX_IDLE_TEMPLATE_COUNT, limits.MAX_IDLE_TEMPLATE_SIZE, now)

    async def _extend_template(
        self, parent: TemplateHandle, requirements: _Requirements, module_names: list[str]
    ) -> None:
        private_key = parent.private_key
        variables: Variables = ()
        if parent is self._root:
            variables, module_names = requirements.library_variables, []
        elif any(child.private_key is None for child in requirements.list_candidates(parent)):
            # That child would have matched, but its imports read one of the run's variables.
            private_key, variables = requirements.private_key, requirements.variables

        async def add_child() -> None:
            try:
                child = await parent.fork_process(requirements.settings, variables, module_names)
            except TemplateImportError as error:
                skipped_names = frozenset(error.args)
            else:
                skipped_names = child.absent_names
                child.private_key = private_key
                parent.children.append(child)
                _mark_used(child)
                if not parent.is_running() or (module_names and not child.imported_names):
                    child.close()
            retry_time = time.monotonic() + limits.TEMPLATE_IMPORT_RETRY_DELAY_S
            for name in skipped_names:
                self._retry_times[name, requirements.settings, private_key] = retry_time

        await self._share_fork((parent, private_key, *module_names[:1]), add_child)

    async def _share_fork(
        self, key: Hashable, fork_process: Callable[[], Coroutine[Any, Any, None]]
    ) -> None:
        """Concurrent requests wait for one fork, and then select a template again."""
        if key not in self._forks:
            self._forks[key] = asyncio.create_task(fork_process())
            self._forks[key].add_done_callback(lambda _: self._forks.pop(key))
        fork = self._forks[key]
        await asyncio.wait([fork])
        fork.result()


def _close_excess(
    templates: list[TemplateHandle], max_count: int, max_size: int, now: float
) -> None:
    """Close a prefix of `templates`, so that the others are within the limits."""
    total_size = sum(template.get_size() for template in templates)
    for index, template in enumerate(templates):
        is_within_limits = len(templates) - index <= max_count and total_size <= max_size
        if is_within_limits or now - template.used_at <= _MIN_LIFETIME_S:
            return
        total_size -= template.get_size()
        template.close()


async def _add_spawner(template: TemplateHandle) -> None:
    assert template.settings is not None
    if template.spawner is not None:
        template.spawner.close()
    template.spawner = await template.fork_process(template.settings, (), [], is_spawner=True)
    if not template.is_running():
        template.close()


def _mark_used(template: TemplateHandle | None) -> None:
    while template is not None:
        template.used_at = time.monotonic()
        template = template.parent


@functools.lru_cache(limits.MAX_TEMPLATE_COUNT)
def _order_modules(module_names: tuple[str, ...]) -> list[str]:
    """Put large packages first and submodules last, so that requests share the slow imports."""
    names: set[str] = set()
    for name in module_names:
        parts = name.split(".")
        if "__main__" not in parts and all(map(str.isidentifier, parts)):
            names.update(".".join(parts[: index + 1]) for index in range(len(parts)))
    return sorted(names, key=lambda name: ("." in name, -_count_files(name.split(".")[0]), name))


@functools.lru_cache(limits.MAX_TEMPLATE_MODULE_COUNT)
def _count_files(package_name: str) -> int:
    spec = importlib.machinery.PathFinder.find_spec(package_name)
    directories = (spec and spec.submodule_search_locations) or ()
    return sum(len(names) for directory in directories for _, _, names in os.walk(directory))
