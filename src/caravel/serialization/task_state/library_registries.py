"""The state that the registration functions of libraries change, by the function's name."""

import decimal
import logging
import socket
import sys
from collections.abc import Iterator, Sequence
from typing import Any

from caravel.serialization.adapters.registry import SETTINGS, get_adapter, list_active_adapters
from caravel.serialization.modules.code_paths import ANY_ITEM

_logger = logging.getLogger(__name__)


DECIMAL_CONTEXT_PATH = __name__, ("process_settings", "decimal_context")
_LOGGING_LEVELS = [f"{__name__}:process_settings.logging_levels"]

# For the name of a function, base class or protocol, the `module:path` of each value it changes.
_REGISTRY_PATHS: dict[str, Sequence[str]] = {
    **dict.fromkeys(("basicConfig", "dictConfig", "fileConfig", "setLevel"), _LOGGING_LEVELS),
    "addLevelName": [f"logging:{name}.{ANY_ITEM}" for name in ("_levelToName", "_nameToLevel")],
    "add_type": ["mimetypes:_db", "mimetypes:types_map", "mimetypes:inited"],
    "install_opener": ["urllib.request:_opener"],
    "register_dialect": [f"_csv:_dialects.{ANY_ITEM}"],
    "setdefaulttimeout": [f"{__name__}:process_settings.socket_timeout_s"],
    **{key: [f"{__name__}:process_settings.{name}"] for key, (_, name) in SETTINGS.items()},
}


class _ProcessSettings:
    """Presents as attributes the state that only functions can read and write."""

    @property
    def socket_timeout_s(self) -> float | None:
        return socket.getdefaulttimeout()

    @socket_timeout_s.setter
    def socket_timeout_s(self, timeout_s: float | None) -> None:
        socket.setdefaulttimeout(timeout_s)

    @property
    def decimal_context(self) -> decimal.Context:
        return decimal.getcontext()

    @decimal_context.setter
    def decimal_context(self, context: decimal.Context) -> None:
        decimal.setcontext(context)

    @property
    def logging_levels(self) -> dict[str, int]:
        cache = vars(_logger)["_cache"]  # Any logger's `setLevel` clears it.
        if "levels" not in cache:
            loggers: dict[str, Any] = {"": logging.root, **logging.root.manager.loggerDict}
            cache["levels"] = {
                name: item.level
                for name, item in sorted(loggers.items())
                if getattr(item, "level", 0)
            }
        levels: dict[str, int] = cache["levels"]
        return levels

    @logging_levels.setter
    def logging_levels(self, levels: dict[str, int]) -> None:
        for name in self.logging_levels | levels:
            if (logger := logging.getLogger(name)).level != levels.get(name, 0):
                logger.setLevel(levels.get(name, 0))
        # The client's handlers stay there, so this one writes the records to the task's log.
        if logging.lastResort is not None:
            logging.lastResort.setLevel(min([logging.WARNING, *levels.values()]))


def _create_setting_property(package_name: str, name: str) -> property:
    return property(
        lambda _: get_adapter(package_name).settings[name].read(),
        lambda _, value: get_adapter(package_name).settings[name].write(value),
    )


for _package_name, _name in SETTINGS.values():
    setattr(_ProcessSettings, _name, _create_setting_property(_package_name, _name))
process_settings = _ProcessSettings()


def iterate_registries(used_names: frozenset[str]) -> Iterator[tuple[str, tuple[str, ...]]]:
    """Yield a module name and a path for each value that code with `used_names` may change."""
    if {"mimetypes", "init"} <= used_names:
        used_names |= {"add_type"}
    adapters = list_active_adapters()
    for table in _REGISTRY_PATHS, *(adapter.registries for adapter in adapters):
        for name in filter(used_names.__contains__, table):
            for module_name, _, path in (item.partition(":") for item in table[name]):
                if module_name in sys.modules:
                    yield module_name, tuple(path.split("."))
    for adapter in adapters:
        yield from adapter.list_registry_paths(used_names)
