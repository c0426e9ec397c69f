"""The prefixes of the environment variables that installed packages read."""

from collections.abc import Collection

from caravel.serialization.context.distributions import list_required_packages
from caravel.serialization.context.user_sources import iterate_user_sources

_GDAL_PACKAGES = "fiona osgeo pyogrio rasterio"
_STORAGE_PACKAGES = f"{_GDAL_PACKAGES} deltalake duckdb icechunk obstore polars pyarrow"
_HTTP_PACKAGES = f"{_STORAGE_PACKAGES} aiohttp botocore httpx requests urllib urllib3"

# Besides these, a package reads its own name in uppercase, as in `NUMBA_`.
_PACKAGES_BY_PREFIXES = {
    "AWS_": f"{_STORAGE_PACKAGES} botocore",
    "AZURE_": f"{_STORAGE_PACKAGES} adlfs azure",
    "GOOGLE_ GCS_ GS_": f"{_STORAGE_PACKAGES} gcsfs google",
    "CPL_ GDAL_ GTIFF_ OGR_ OSR_ SHAPE_ VSI_": _GDAL_PACKAGES,
    "PROJ_": f"{_GDAL_PACKAGES} pyproj",
    "PG": "asyncpg psycopg psycopg2",
    "HTTP_PROXY HTTPS_PROXY ALL_PROXY NO_PROXY SSL_CERT_ CURL_CA_BUNDLE": _HTTP_PACKAGES,
    "MKL_ NPY_ OMP_ OPENBLAS_": "numpy",
    "CUDA_ PYTORCH_ TF_ XLA_": "cupy jax tensorflow torch",
    "ARROW_": "pyarrow",
    "HDF5_": "h5py netcdf4",
    "HF_": "huggingface_hub",
    "MPL": "matplotlib",
    "SCIKIT_LEARN_ SKLEARN_": "scikit_learn",
}
# These import a storage package only when they are given a URL.
_URL_READER_PACKAGES = frozenset({"dask", "fsspec", "pandas", "sqlalchemy", "xarray", "zarr"})
_PACKAGES_BY_SCHEME = {
    "s3://": "botocore",
    "gs://": "gcsfs",
    "az://": "adlfs",
    "abfs://": "adlfs",
    "postgresql": "psycopg",
}


def list_variable_prefixes(module_names: Collection[str]) -> tuple[bytes, ...]:
    """Return the uppercase prefixes that belong to the packages of `module_names`."""
    names = set(list_required_packages(frozenset(module_names)))
    if not names.isdisjoint(_URL_READER_PACKAGES):
        for source in iterate_user_sources():
            names.update(name for key, name in _PACKAGES_BY_SCHEME.items() if key in source.text)
    prefixes = [f"{name.upper()}_" for name in names]
    for keys, package_names in _PACKAGES_BY_PREFIXES.items():
        if not names.isdisjoint(package_names.split()):
            prefixes += keys.split()
    return tuple(prefix.encode() for prefix in prefixes)
