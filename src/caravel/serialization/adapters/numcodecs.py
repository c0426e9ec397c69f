"""numcodecs: its codecs and their registry."""

from caravel.serialization.adapters.interface import LibraryAdapter
from caravel.serialization.modules.code_paths import ANY_ITEM

ADAPTER = LibraryAdapter(
    registries={"register_codec": [f"numcodecs.registry:codec_registry.{ANY_ITEM}"]},
    listed_calls=r"(registry\.)?register_codec",
)
