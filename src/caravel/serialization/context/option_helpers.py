"""What the entries of the option table, and those of adapters, have in common."""

import operator
from typing import Any

from caravel.serialization.adapters.interface import OptionAccess

Options = dict[str, Any]


def select_changes(current: Options, options: Options) -> Options:
    """Leave out equal values, whose option may be deprecated, and names of other versions."""
    return {name: value for name, value in options.items() if current.get(name, value) != value}


def replace_items(target: Options, options: Options) -> None:
    target.clear()
    target.update(options)


def access_attribute(name: str) -> OptionAccess:
    return OptionAccess(
        operator.attrgetter(name), lambda module, value: setattr(module, name, value)
    )
