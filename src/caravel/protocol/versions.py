"""The versions that nodes and stored data must agree on."""

import sys

from caravel.protocol.errors import IncompatibleVersionError

# Pickled code loads only under the minor version that wrote it.
PYTHON_VERSION = f"{sys.version_info.major}.{sys.version_info.minor}"


def remove_format_version(
    data: bytes | memoryview, expected_version: int, description: str
) -> memoryview:
    """Return `data` without its first byte, which must be `expected_version`."""
    if data[0] != expected_version:
        raise IncompatibleVersionError(
            f"{description} has format_version={data[0]}, and this release reads only "
            f"{expected_version}; run the release that wrote it"
        )
    return memoryview(data)[1:]
