"""OmegaConf: resolvers."""

from caravel.serialization.adapters.interface import LibraryAdapter
from caravel.serialization.modules.code_paths import ANY_ITEM

ADAPTER = LibraryAdapter(
    registries={
        "register_new_resolver": [f"omegaconf.basecontainer:BaseContainer._resolvers.{ANY_ITEM}"]
    },
    listed_calls=r"OmegaConf\.register_new_resolver",
)
