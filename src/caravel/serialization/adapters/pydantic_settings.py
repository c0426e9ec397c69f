"""pydantic-settings: its classes read a copy of the environment."""

import sys

from caravel.serialization.adapters.interface import LibraryAdapter


def _list_variable_names() -> list[str]:
    base_class = getattr(sys.modules.get("pydantic_settings"), "BaseSettings", None)
    classes = base_class.__subclasses__() if base_class else []
    names = []
    for settings_class in classes:
        classes += settings_class.__subclasses__()
        for name, field in settings_class.model_fields.items():
            names.append(settings_class.model_config.get("env_prefix", "") + name)
            aliases = getattr(field.validation_alias, "choices", [field.validation_alias])
            names += (alias for alias in aliases if isinstance(alias, str))
    return names


ADAPTER = LibraryAdapter(
    list_variable_names=_list_variable_names,
)
