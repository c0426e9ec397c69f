"""The names and sizes with which tasks, runs and workers state their resources."""

import numbers
import re
from collections.abc import Mapping

from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.structs import FrozenRecord, convert_to_exact_str

DEFAULT_POOL = "default"
GPU_RESOURCE = "gpu"
MAX_RESOURCE_NAME_COUNT = 16  # Of one task or one worker.
MAX_RESOURCE_COUNT = 10**9
MAX_GPU_COUNT = 64
# In the stall reason of a run that names an unknown pool. Its client logs that reason at once.
UNKNOWN_POOL_TEXT = "and none ever was. The existing pools are"

Resources = tuple[tuple[str, int], ...]
"""Names and positive counts, sorted by name."""

_SIZE_PATTERN = re.compile(r"(\d{1,20}(?:\.\d+)?) ?(?:([kmgt])(i?))?b?", re.IGNORECASE)
_POOL_PATTERN = re.compile(r"\w[\w.-]{0,99}")
_OPTIONS_BY_RESERVED_NAME = {"cpu": "cpus", "cpus": "cpus", "memory": "memory"}


class Need(FrozenRecord, frozen=True):
    """What a worker must have to run a task."""

    pool: str
    resources: Resources = ()
    cpu_count: int = 1
    memory_size: int = 0

    def fits_capacity(self, slot_count: int, memory_limit: int, resources: Resources) -> bool:
        return (
            self.cpu_count <= slot_count
            and self.memory_size <= memory_limit
            and has_resources(resources, self.resources)
        )


def has_resources(available: Resources, required: Resources) -> bool:
    counts = dict(available)
    return all(count <= counts.get(name, 0) for name, count in required)


def format_resources(resources: Resources) -> str:
    return ",".join(f"{name}={count}" for name, count in resources)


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


def parse_resources(resources: object) -> Resources:
    """Validate a dict such as `{"gpu": 1}`. None is empty, and a count of 0 is left out."""
    if resources is None:
        return ()
    if not isinstance(resources, Mapping) or len(resources) > MAX_RESOURCE_NAME_COUNT:
        raise InvalidArgumentError(
            f"{resources=!r:.120} must be a dict such as {{'gpu': 1}}, with at most "
            f"{MAX_RESOURCE_NAME_COUNT} names"
        )
    for name, count in resources.items():
        _check_resource(name, count)
    items = ((convert_to_exact_str(name), int(count)) for name, count in resources.items())
    return tuple(sorted(item for item in items if item[1]))


def _check_resource(name: object, count: object) -> None:
    if not isinstance(name, str) or not _POOL_PATTERN.fullmatch(name):
        raise InvalidArgumentError(
            f"resources has the {name=!r:.120}, which must be 1 to 100 letters, digits, '.' or '-'"
        )
    if option := _OPTIONS_BY_RESERVED_NAME.get(name.lower()):
        raise InvalidArgumentError(f"resources has the {name=}; use task({option}=...) instead")
    if name != GPU_RESOURCE and name.lower() in (GPU_RESOURCE, "gpus"):
        raise InvalidArgumentError(f"resources has the {name=}; write {GPU_RESOURCE!r}")
    max_count = MAX_GPU_COUNT if name == GPU_RESOURCE else MAX_RESOURCE_COUNT
    is_integer = isinstance(count, numbers.Integral) and not isinstance(count, bool)
    if not (is_integer and 0 <= count <= max_count):  # type: ignore[operator]
        raise InvalidArgumentError(
            f"resources[{name!r}]={count!r:.80} must be an int from 0 to {max_count}"
        )
