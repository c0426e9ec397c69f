"""scikit-learn: fitted models and options."""

import operator
from typing import Any

from caravel.serialization.adapters.interface import LibraryAdapter, OptionAccess
from caravel.serialization.context.option_helpers import Options, select_changes


def _write_options(sklearn: Any, options: Options) -> None:
    sklearn.set_config(**select_changes(sklearn.get_config(), options))


ADAPTER = LibraryAdapter(
    has_unstable_arrays=True,
    traits={"view": ["Tree"]},
    options={
        "sklearn": OptionAccess(
            lambda sklearn: sklearn.get_config(),
            _write_options,
            probe=operator.attrgetter("_config._threadlocal.global_config"),
            is_default=lambda sklearn, options: options == sklearn._config._global_config,
        )
    },
    listed_calls=r"set_config|config_context",
)
