"""The package and name of the functions in Dask graphs that the adapter recognizes."""

CONTAINER_FUNCTION_NAMES = frozenset({("builtins", "tuple"), ("dask", "to_container")})
FINALIZE_STORE_NAME = "xarray", "_finalize_store"

_CHEAP_NAMES_BY_PACKAGE = {
    "_operator": "abs add and_ eq floordiv ge getitem gt invert le lt mod mul ne neg or_ pow sub "
    "truediv xor",
    "dask": "_concatenate2 _identity_cast _nanmax_skip _nanmin_skip _sqrt arg_agg arg_chunk astype "
    "chunk_max chunk_min full_like getitem mean_agg mean_chunk mean_combine moment_agg "
    "moment_chunk moment_combine nanarg_agg ones_like to_container zeros_like",
    "numpy": "all amax amin any broadcast_to clip full_like max min nanmax nanmin nanprod nansum "
    "ones_like prod sliding_window_view sum transpose where zeros_like",
}
# These read each item a few times at most, and change no argument.
CHEAP_FUNCTION_NAMES = frozenset(
    (package, name) for package, names in _CHEAP_NAMES_BY_PACKAGE.items() for name in names.split()
)
