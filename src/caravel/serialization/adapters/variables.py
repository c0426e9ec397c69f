"""The environment variables of libraries. They matter before, and without, an import."""

import re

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
# Code that refers to it may define a class whose fields name variables.
SETTINGS_PACKAGE_NAME = b"pydantic_settings"
