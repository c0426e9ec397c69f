"""Finds the adapter of a library, and imports it on first use. No adapter imports its library."""

import functools
import importlib
import sys
from typing import Any, NamedTuple

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.adapters.interface import (
    FrameAccess,
    LibraryAdapter,
    Reducer,
    TensorAccess,
    Trait,
)

# Each has an adapter module with its name in lowercase.
_PACKAGE_NAMES = (
    *("affine", "boto3", "cftime", "dask", "dateutil", "duckdb", "fsspec", "geopandas", "h5py"),
    *("httpx", "jax", "joblib", "loguru", "matplotlib", "netCDF4", "numba", "numcodecs"),
    *("numexpr", "omegaconf", "opt_einsum", "osgeo", "pandas", "PIL", "polars", "psycopg"),
    *("pyarrow", "pydantic", "pydantic_settings", "pyparsing", "pyproj", "pytz", "rasterio"),
    *("rich", "rioxarray", "scipy", "seaborn", "shapely", "sklearn", "sqlalchemy", "sqlite3"),
    *("statsmodels", "structlog", "tables", "threadpoolctl", "torch", "tqdm", "urllib3", "wrapt"),
    *("xarray", "yaml", "zarr"),
)
# Packages that are parts or versions of another.
ALIASES = {
    "_wrappers": "wrapt",
    "_duckdb": "duckdb",
    "botocore": "boto3",
    "distributed": "dask",
    "jaxlib": "jax",
    "psycopg2": "psycopg",
    "pylab": "matplotlib",
}
ADAPTER_MODULES = {
    name: f"{__package__}.{ALIASES.get(name, name).lower()}" for name in (*_PACKAGE_NAMES, *ALIASES)
}
"""By top-level package, the module that defines its `ADAPTER`."""
# These are needed before an adapter is imported. Their order is part of stored bytes.
OPTION_MODULE_NAMES = (
    *("scipy.special", "pandas", "xarray", "dask", "rasterio", "sklearn", "fsspec.config"),
    *("zarr.core.config", "matplotlib", "matplotlib._pylab_helpers", "matplotlib.colors", "jax"),
    *("polars", "PIL.Image", "PIL.ImageFile", "torch"),
)
SEEDED_MODULE_NAME = "torch"  # Its global generator has the third seed of a plan.
SETTINGS = {
    "memory://": ("fsspec", "memory_files"),
    "set_network_enabled": ("pyproj", "is_proj_network_enabled"),
    "SetConfigOption": ("osgeo", "gdal_options"),
    "UseExceptions": ("osgeo", "gdal_exception_flags"),
}
"""For the name of a function or protocol, the package and name of the `Setting` that it changes."""

NO_ADAPTER = LibraryAdapter()
_adapters: dict[str, LibraryAdapter] = {}


def get_adapter(module_name: object) -> LibraryAdapter:
    """Return that of the module's package, or `NO_ADAPTER`."""
    package_name = str(module_name).partition(".")[0]
    if package_name not in ADAPTER_MODULES:
        return NO_ADAPTER
    if package_name not in _adapters:
        _adapters[package_name] = importlib.import_module(ADAPTER_MODULES[package_name]).ADAPTER
    return _adapters[package_name]


def get_defining_adapter(module_name: str) -> LibraryAdapter:
    """Return the adapter that `module_name` belongs to, as `adapters.torch_tensors` does."""
    package_name, _, name = module_name.rpartition(".")
    return get_adapter(name.partition("_")[0]) if package_name == __package__ else NO_ADAPTER


def list_active_adapters() -> list[LibraryAdapter]:
    """Return those of the libraries that this process has imported."""
    return _list_adapters(tuple(filter(sys.modules.__contains__, _PACKAGE_NAMES)))


@functools.lru_cache(1)
def _list_adapters(package_names: tuple[str, ...]) -> list[LibraryAdapter]:
    return list(map(get_adapter, package_names))


def list_base_adapters(cls: type) -> list[tuple[LibraryAdapter, str]]:
    """Return the adapter and the name of each class in the MRO of `cls` that has an adapter."""
    entries = ((get_adapter(base.__module__), base.__name__) for base in cls.__mro__)
    return [entry for entry in entries if entry[0] is not NO_ADAPTER]


class ClassSupport(NamedTuple):
    """What the adapters of a class and of its bases declare about it."""

    adapter: LibraryAdapter  # That of its own package.
    traits: frozenset[Trait]
    reducers: tuple[Reducer, ...]
    output_reducers: tuple[Reducer, ...]
    frames: FrameAccess | None  # Set for a frame.
    tensors: TensorAccess | None  # Set for a tensor or a storage.


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def describe_class(cls: Any) -> ClassSupport:
    adapter, name, bases = get_adapter(cls.__module__), cls.__name__, list_base_adapters(cls)
    owners = {
        trait: owner
        for owner, base_name in bases
        for trait, base_names in owner.traits.items()
        if base_name in base_names
    }
    reducer = adapter.reducers.get(name)
    base_reducers = [owner.base_reducers.get(base_name) for owner, base_name in bases]
    return ClassSupport(
        adapter,
        frozenset(owners),
        tuple(filter(None, [reducer, *base_reducers])),
        tuple(filter(None, [adapter.output_reducers.get(name, reducer), *base_reducers])),
        owners.get("frame", NO_ADAPTER).frames,
        (owners.get("tensor") or owners.get("storage", NO_ADAPTER)).tensors,
    )


def has_trait(cls: type, trait: Trait) -> bool:
    return trait in describe_class(cls).traits
