"""The environment variables of libraries. They matter before, and without, an import."""

import os
import re

from caravel.protocol.limits import MIB
from caravel.protocol.template_messages import ExecutorSettings, Variables

_GDAL_PACKAGES = "fiona osgeo pyogrio rasterio"
_STORAGE_PACKAGES = f"{_GDAL_PACKAGES} deltalake duckdb icechunk obstore polars pyarrow"
_HTTP_PACKAGES = f"{_STORAGE_PACKAGES} aiohttp botocore httpx requests urllib urllib3"
# Besides these, a package reads its own name in uppercase, as in `NUMBA_`.
PACKAGES_BY_PREFIXES = {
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
URL_READER_PACKAGES = frozenset({"dask", "fsspec", "pandas", "sqlalchemy", "xarray", "zarr"})
PACKAGES_BY_SCHEME = {
    "s3://": "botocore",
    "gs://": "gcsfs",
    "az://": "adlfs",
    "abfs://": "adlfs",
    "postgresql": "psycopg",
}
# Libraries also take their options from the environment. Such a value is no path and no URL.
LIBRARY_OPTION = re.compile(
    rb"((CPL|DASK|GDAL|GTIFF|NUMBA|OGR|OSR|PANDAS|SHAPE|SKLEARN|VSI|ZARR)_\w+|PROJ_NETWORK"
    rb"|AWS_((DEFAULT_)?REGION|NO_SIGN_REQUEST|REQUEST_PAYER))=[\w.,+-]{1,64}"
)
# Among those, the names of credentials, and of the limits and services of the client's machine.
PRIVATE_OPTION_NAME = re.compile(
    rb"KEY|TOKEN|SECRET|PASS|PWD|AUTH|BEARER|COOKIE|HEADER|CRED|PROXY|CERT|FILE$|_DIR$|DIRECTORY"
    rb"|TMP|CACHE|THREAD|WORKERS|CPU|CUDA|SCHEDULER|DASK_(?!ARRAY|DATAFRAME|OPTIMIZATION|TOKENIZE)"
)
READER_PACKAGES = frozenset({"decouple", "environs", "omegaconf"})  # They read for their caller.
# Code that refers to it may define a class whose fields name variables.
SETTINGS_PACKAGE_NAME = b"pydantic_settings"
# Native code calls `getenv`, which cannot be observed. These are read when a library is loaded.
NATIVE_PREFIXES = tuple(
    b"""ARROW_ BLIS_ BLOSC_ CUDA_ ECCODES_ GDAL_DRIVER_PATH GDAL_SKIP GOMP_ GOTO GRPC_ HDF5_ JE_
    KMP_ MALLOC_CONF MIMALLOC_ MKL_ NCRCENV_ NETCDF_ NPY_ OGR_SKIP OMP_ OPENBLAS_ OPENCV_ OPENSSL_
    PROJ_ PYTORCH_ RAYON_ TF_ XLA_""".split()
)
# These search the environment only for names that start with the name of a package.
PREFIX_SEARCH_PACKAGES = frozenset({"dask", "donfig", "fsspec", "numba"})
# These describe the slot that runs the task, so user code may read the worker's values.
SLOT_NAME = re.compile(r"\w+_NUM_THREADS|GDAL_CACHEMAX|CUDA_VISIBLE_DEVICES|CARAVEL_\w+")
# Shells, tools and the imports of libraries set these.
TOOL_VARIABLE = re.compile(
    rb"(GDAL|PROJ)_\w*(DATA|LIB|PATH|CA_BUNDLE)$|_$|KMP_|OLDPWD$|PYTEST_|PYTHON"
)
_THREAD_COUNT_VARIABLES = (
    b"BLIS_NUM_THREADS",
    b"MKL_NUM_THREADS",
    b"NUMBA_NUM_THREADS",
    b"NUMEXPR_NUM_THREADS",
    b"OMP_NUM_THREADS",
    b"OPENBLAS_NUM_THREADS",
    b"OPENCV_FOR_THREADS_NUM",
    b"POLARS_MAX_THREADS",
)
_GDAL_CACHE_FRACTION = 0.25
# GDAL reads a larger number as bytes instead of megabytes.
_MAX_GDAL_CACHE_MEGABYTES = 99_999


def build_library_variables(settings: ExecutorSettings) -> Variables:
    """Return the variables that limit libraries to a task's share of the machine."""
    cache_size = int(settings.memory_share * settings.cpu_count * _GDAL_CACHE_FRACTION)
    megabytes = min(max(1, cache_size // MIB), _MAX_GDAL_CACHE_MEGABYTES)
    variables = {b"GDAL_CACHEMAX": os.environb.get(b"GDAL_CACHEMAX", b"%d" % megabytes)}
    default_count = os.environb.get(b"OMP_NUM_THREADS", b"1").partition(b",")[0]
    for name in _THREAD_COUNT_VARIABLES:
        operator_count = os.environb.get(name, default_count)
        variables[name] = operator_count if settings.cpu_count == 1 else b"%d" % settings.cpu_count
    if (devices := settings.gpu_devices) is not None:
        variables[b"CUDA_VISIBLE_DEVICES"] = os.fsencode(",".join(devices))
        variables[b"CARAVEL_GPU_COUNT"] = b"%d" % len(devices)
    return tuple(variables.items())
