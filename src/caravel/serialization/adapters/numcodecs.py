"""numcodecs: its codecs and their registry."""

from caravel.serialization.adapters.interface import AllowedGlobals, LibraryAdapter
from caravel.serialization.modules.code_paths import ANY_ITEM

# Of numcodecs, and their wrappers in Zarr 3. `Pickle` is omitted, since it decodes by unpickling.
CODEC_NAMES = (
    "Adler32 AsType BZ2 Base64 BitRound Blosc CRC32 CRC32C Categorize Delta FixedScaleOffset "
    "Fletcher32 GZip JenkinsLookup3 LZ4 LZMA PackBits Quantize Shuffle VLenBytes VLenUTF8 Zlib Zstd"
)

ADAPTER = LibraryAdapter(
    registries={"register_codec": [f"numcodecs.registry:codec_registry.{ANY_ITEM}"]},
    listed_calls=r"(registry\.)?register_codec",
    allowed_globals=AllowedGlobals(data_names=CODEC_NAMES),
)
