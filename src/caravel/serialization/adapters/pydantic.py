"""Pydantic: the fields of models."""

import itertools
import typing
from typing import Any

from caravel.serialization.adapters.interface import FieldAccess, LibraryAdapter

_FIELD_SETTING_NAMES = "default", "alias", "validation_alias", "serialization_alias"


def _read_field(field: Any) -> dict[str, Any]:
    """Return the settings of a Pydantic field that a module may compute from its globals."""
    settings = {name: getattr(field, name) for name in _FIELD_SETTING_NAMES}
    if typing.get_origin(field.annotation) is typing.Literal:
        settings["annotation"] = field.annotation
    return settings | {"metadata": list(filter(_is_constraint, field.metadata))}


def _is_constraint(item: object) -> bool:
    return type(item).__module__ == "annotated_types" and not hasattr(item, "func")


def _read_settings(cls: Any) -> dict[str, Any]:
    fields = vars(cls).get("__pydantic_fields__", {}) if hasattr(cls, "model_rebuild") else {}
    return {name: _read_field(field) for name, field in fields.items()}


def _write_settings(cls: Any, field_defaults: dict[str, Any]) -> None:
    for name, settings in field_defaults.items():
        if repr(_read_field(field := cls.__pydantic_fields__[name])) != repr(settings):
            metadata = [
                *settings["metadata"],
                *itertools.filterfalse(_is_constraint, field.metadata),
            ]
            for key, value in (settings | {"metadata": metadata}).items():
                setattr(field, key, value)
            cls.model_rebuild(force=True)


ADAPTER = LibraryAdapter(
    fields=FieldAccess(_read_settings, _write_settings),
)
