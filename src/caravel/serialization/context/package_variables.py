"""The prefixes of the environment variables that installed packages read."""

from collections.abc import Collection

from caravel.serialization.adapters.variables import (
    PACKAGES_BY_PREFIXES,
    PACKAGES_BY_SCHEME,
    URL_READER_PACKAGES,
)
from caravel.serialization.context.distributions import list_required_packages
from caravel.serialization.context.user_sources import iterate_user_sources


def list_variable_prefixes(module_names: Collection[str]) -> tuple[bytes, ...]:
    """Return the uppercase prefixes that belong to the packages of `module_names`."""
    names = set(list_required_packages(frozenset(module_names)))
    if not names.isdisjoint(URL_READER_PACKAGES):
        for source in iterate_user_sources():
            names.update(name for key, name in PACKAGES_BY_SCHEME.items() if key in source.text)
    prefixes = [f"{name.upper()}_" for name in names]
    for keys, package_names in PACKAGES_BY_PREFIXES.items():
        if not names.isdisjoint(package_names.split()):
            prefixes += keys.split()
    return tuple(prefix.encode() for prefix in prefixes)
