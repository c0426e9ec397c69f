"""Dask's options, locks and tokens. `graph.dask_adapter` translates its graphs."""

import sys
from typing import Any

from caravel.serialization.adapters.interface import LibraryAdapter, OptionAccess
from caravel.serialization.adapters.xarray import reduce_lock
from caravel.serialization.context.credentials import add_credentials
from caravel.serialization.context.observed_environ import get_process_variables
from caravel.serialization.context.option_helpers import Options, replace_items
from caravel.serialization.user_classes.classes import list_copied_classes
from caravel.serialization.values import serialize_value

# These select or configure a scheduler or a deployment, which a task must not use.
_DASK_CLIENT_KEYS = frozenset(
    {"scheduler", "pool", "num_workers", "num-workers", "temporary-directory", "distributed"}
    | {"cloudprovider", "coiled", "gateway", "jobqueue", "kubernetes", "labextension", "yarn"}
)


def _export_dask_config(dask: Any) -> Options:
    return {key: item for key, item in dask.config.config.items() if key not in _DASK_CLIENT_KEYS}


def _write_dask_config(dask: Any, options: Options) -> None:
    options = add_credentials(options, dask.config.collect_env(get_process_variables()))
    replace_items(dask.config.config, dask.config.merge(*dask.config.defaults, options))


def _register_dask_tokens() -> None:
    """Dask groups keys by their cloudpickle, which gives a script's class a random ID."""
    if tokenize := sys.modules.get("dask.tokenize"):
        for cls in list_copied_classes():
            if not hasattr(cls, "__dask_tokenize__"):
                tokenize.normalize_token.register(
                    cls, lambda value: b"".join(serialize_value(value))
                )


ADAPTER = LibraryAdapter(
    reducers={"SerializableLock": reduce_lock},
    reducers_0_4={"SerializableLock": reduce_lock},
    options={
        "dask": OptionAccess(
            lambda dask: dask.config.config,
            _write_dask_config,
            _export_dask_config,
            is_default=lambda dask, _: (
                dask.config.config == dask.config.merge(*dask.config.defaults)
            ),
            parse_variables=lambda dask, variables: dask.config.collect_env(variables),
        )
    },
    option_objects=["dask.config:config"],
    option_prefixes=("dask.config.", "dask.base.named_schedulers"),
    prepare_function=_register_dask_tokens,
    listed_calls=r"config\.\w+|array\.ma\.set_fill_value",
    has_stateless_locks=True,
)
