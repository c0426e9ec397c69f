"""JAX: arrays and options."""

import re
from typing import Any

from caravel.serialization.adapters.interface import LibraryAdapter, OptionAccess
from caravel.serialization.context.option_helpers import Options, select_changes

# These select the devices and the directories of a machine.
_JAX_MACHINE_OPTION = re.compile(r"platform|device|backend|address|_dir|_to$|_path")


def _export_jax_options(jax: Any) -> Options:
    return {k: v for k, v in jax.config.values.items() if not _JAX_MACHINE_OPTION.search(k)}


def _write_jax_options(jax: Any, options: Options) -> None:
    for name, value in select_changes(jax.config.values, options).items():
        jax.config.update(name, value)


ADAPTER = LibraryAdapter(
    stable_classes=["ArrayImpl"],
    options={
        "jax": OptionAccess(lambda jax: jax.config.values, _write_jax_options, _export_jax_options)
    },
    option_objects=["jax:config"],
    listed_calls=r"config\.\w+|enable_(x64|checks|custom_prng)|experimental\.enable_x64",
)
