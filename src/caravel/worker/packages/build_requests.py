"""What a worker and its builder process exchange. Workers do not import the builder."""

import msgspec

NO_SOLUTION_EXIT_CODE = 3


class BuildRequest(msgspec.Struct, frozen=True):
    cache_directory: str
    max_cache_size: int
    entry_name: str
    versions: dict[str, str]  # Exact ones, or wildcards. They have no digests.
    requirements: tuple[str, ...] | None  # None installs `versions`. Otherwise both are resolved.
