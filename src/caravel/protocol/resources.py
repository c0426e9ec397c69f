"""The names and sizes with which tasks, runs and workers state their resources."""

import re

from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.structs import convert_to_exact_str

DEFAULT_POOL = "default"

_SIZE_PATTERN = re.compile(r"(\d{1,20}(?:\.\d+)?) ?(?:([kmgt])(i?))?b?", re.IGNORECASE)
_POOL_PATTERN = re.compile(r"\w[\w.-]{0,99}")


def parse_byte_size(text: str) -> int:
    """Return the bytes in a size such as "1048576", "500MB" or "1.5GiB", or raise ValueError."""
    match = _SIZE_PATTERN.fullmatch(text.strip())
    if match is None:
        raise ValueError(f"{text!r:.80} is not a size such as 500MB or 4GiB")
    number, prefix, binary_suffix = match.groups()
    exponent = "kmgt".index(prefix.lower()) + 1 if prefix else 0
    return int(float(number) * (1024 if binary_suffix else 1000) ** exponent)


def parse_pool_name(pool: object) -> str:
    """Return the name of `pool`, where None is the default pool."""
    if pool is None:
        return DEFAULT_POOL
    if not isinstance(pool, str) or not _POOL_PATTERN.fullmatch(pool):
        raise InvalidArgumentError(f"{pool=!r:.120} must be 1 to 100 letters, digits, '.' or '-'")
    return convert_to_exact_str(pool)
