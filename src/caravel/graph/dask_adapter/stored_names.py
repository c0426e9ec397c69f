"""Keeps the module names under which pickles and graph fingerprints refer to this package."""

import importlib


def keep_stored_module(module_name: str, *members: object) -> None:
    """Call this last in the module that defines `members`, since `module_name` imports them."""
    for member in members:
        member.__module__ = module_name
    importlib.import_module(module_name)  # Otherwise cloudpickle would copy them by value.
