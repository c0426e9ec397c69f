"""The package and name of the functions in Dask graphs that a graph fingerprint recognizes."""

CONTAINER_FUNCTION_NAMES = frozenset({("builtins", "tuple"), ("dask", "to_container")})
FINALIZE_STORE_NAME = "xarray", "_finalize_store"
