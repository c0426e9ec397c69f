"""The names by which the core recognizes libraries in text, where it has no object of theirs."""

import re

# These distributions determine the results of those that require them. Other indirect dependencies,
# such as certifi or packaging, differ between most machines without changing a result.
COMPUTATION_NAMES = frozenset(
    {"numpy", "pandas", "pyarrow", "pyproj", "rasterio", "scikit-learn", "scipy", "shapely"}
    | {"torch", "xarray"}
)
LOADER_PACKAGES = frozenset({"cloudpickle", "dill", "joblib"})  # They import what a pickle names.
# For "module:name".
UNPICKLING_FUNCTION = re.compile(
    r"((_|cloud)?pickle|dill|joblib|torch)[\w.]*:loads?|hydra.*:instantiate"
)
# Frameworks add the first attributes to a class on first use, and derive the second from its body.
LAZY_ATTRIBUTE_PATTERN = r"_sa_|__pydantic_\w+__$"
DERIVED_ATTRIBUTE_PATTERN = r"^__(attrs_attrs|attrs_props|pydantic_\w+)__$"
# A Numba function is a pickle inside the pickle, and has a random ID in each process.
_NUMBA_PREFIX = re.compile(rb"\x80.{1,64}?numba\.", re.S)
_NUMBA_ID = re.compile(rb"(?<=\x8c\x04uuid\x94\x8c\$)[0-9a-f-]{36}")


def remove_random_ids(data: bytes | memoryview) -> bytes | memoryview:
    return _NUMBA_ID.sub(b"", data) if _NUMBA_PREFIX.match(data) else data
