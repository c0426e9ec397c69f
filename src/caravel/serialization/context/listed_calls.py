"""The configuration calls that a client may make outside its tasks and setup functions."""

import re

# By package, a pattern for the remainder of the dotted name.
# `OPTION_TABLE`, the registries and the accessors send the effects of these.
_SENT_CALLS = {
    "boto3": r"setup_default_session",
    "csv": r"register_dialect",
    "dask": r"config\.\w+",
    "fsspec": r"(registry\.)?register_implementation|config\.\w+(\.\w+)?",
    "jax": r"config\.\w+|enable_(x64|checks|custom_prng)|experimental\.enable_x64",
    "joblib": r"parallel_config",
    "matplotlib": r"(pyplot\.)?(colormaps\.register|set_cmap)",
    "numcodecs": r"(registry\.)?register_codec",
    "numpy": r"set_printoptions|printoptions|random\.set_state",
    "omegaconf": r"OmegaConf\.register_new_resolver",
    "os": r"environ\.\w+",
    "osgeo": r"gdal\.SetConfigOption",
    "pandas": r"(re)?set_option|option_context|set_eng_float_format|.*register_\w+_accessor",
    "polars": r"Config(\.\w+)?|api\.register_\w+_namespace",
    "pyproj": r"network\.set_network_enabled",
    "rasterio": r"env\.(set|del)_gdal_config",
    "seaborn": r"(re)?set_(theme|style|context|palette|color_codes|defaults|orig)",
    "sklearn": r"set_config|config_context",
    "sqlite3": r"register_(adapter|converter)",
    "sys": r"set_int_max_str_digits",
    "torch": r"set_(default_dtype|grad_enabled)|enable_grad",
    "xarray": r"set_options|register_\w+_accessor",
    "zarr": r"config\.\w+",
}
# These change no result: they concern diagnostics, speed or only their arguments.
_HARMLESS_CALLS = {
    **dict.fromkeys(("atexit", "caravel", "faulthandler", "gc", "logging", "signal"), ".*"),
    **dict.fromkeys(
        ("cloudpickle", "hypothesis", "IPython", "loguru", "structlog", "threadpoolctl"), ".*"
    ),
    "asyncio": r"set_event_loop\w*",
    "boto3": r"set_stream_logger",
    "dask": r"array\.ma\.set_fill_value",
    "matplotlib": r"(pyplot\.)?set_loglevel",
    "multiprocessing": r"set_start_method",
    "numba": r"set_num_threads",
    "osgeo": r"gdal\.AllRegister|ogr\.RegisterAll",
    "pandas": r"describe_option|plotting\.\w+",
    "polars": r"enable_string_cache",
    "pyarrow": r"set_(cpu|io_thread)_count",
    "shapely": r"set_\w+",
    "numpy": r"show_config|ma\.set_fill_value",
    "torch": r"set_num_(interop_)?threads",
}


def is_listed_call(dotted_name: str) -> bool:
    package_name, _, name = dotted_name.partition(".")
    tables = _SENT_CALLS, _HARMLESS_CALLS
    return any(re.fullmatch(item[package_name], name) for item in tables if package_name in item)
