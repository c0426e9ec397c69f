"""The functions and classes that stored pickles name in a module which no longer defines them.

A name is part of an output's bytes, so new pickles keep the stored name too. A stored module has no
file: it is created when a pickle imports it, or when one of its members is defined.
"""

import importlib
import sys
from importlib.machinery import ModuleSpec
from types import ModuleType

# The stored module, the defining module, and the members. Both modules are below `caravel`.
_ROWS = (
    ("atomic_files", "task_io.atomic_files", "write_atomically"),
    (
        "graph.dask_directories",
        "graph.dask_adapter.directories",
        "remove_marker remove_markers require_marker select_first",
    ),
    ("graph.dask_locations", "graph.dask_adapter.locations", "Location"),
    ("graph.dask_partitions", "graph.dask_adapter.partitions", "PartitionTask"),
    ("graph.dask_read_monitor", "graph.dask_adapter.read_monitor", "WrittenLocations load_chunk"),
    (
        "graph.dask_runtime",
        "graph.dask_adapter.runtime",
        "ProcessLocalTargetError require_output_directory resume_steps run_steps store_chunk",
    ),
    (
        "graph.dask_shuffles",
        "graph.dask_adapter.shuffles",
        "ShuffleBuffer compute_routing_key fill_bag_buffer fill_buffer merge_buffers",
    ),
    ("graph.dask_zarr", "graph.dask_adapter.zarr", "check_zarr_writes"),
    (
        "serialization.annotations",
        "serialization.pickling.annotations",
        "_format_annotations create_type_alias create_type_parameter set_alias_value",
    ),
    (
        "serialization.array_memory",
        "serialization.memory.array_memory",
        "build_map_copy build_read_only_view build_view",
    ),
    ("serialization.array_views", "serialization.memory.array_views", "build_overlapping_view"),
    (
        "serialization.arrays",
        "serialization.memory.arrays",
        "build_array build_masked_array build_masked_subclass build_record_array build_scalar "
        "build_transposed_array",
    ),
    (
        "serialization.buffer_views",
        "serialization.memory.buffer_views",
        "build_buffer_view",
    ),
    (
        "serialization.classes",
        "serialization.user_classes.classes",
        "copy_class create_empty_class resolve_class resolve_global_class",
    ),
    (
        "serialization.columns",
        "serialization.pickling.columns",
        "load_dates load_datetimes load_dict_items load_dicts load_interleaved load_rows "
        "load_scalars",
    ),
    (
        "serialization.container_views",
        "serialization.pickling.container_views",
        "build_memory_view fill_weak_container",
    ),
    (
        "serialization.custom_states",
        "serialization.pickling.custom_states",
        "set_linked_state set_shared_state",
    ),
    ("serialization.enum_classes", "serialization.user_classes.enum_classes", "create_enum"),
    ("serialization.exceptions", "serialization.pickling.exceptions", "build_exception"),
    ("serialization.finalizers", "serialization.finalization.finalizers", "create_copy"),
    (
        "serialization.function_values",
        "serialization.pickling.function_values",
        "fill_function load_function",
    ),
    (
        "serialization.generators",
        "serialization.randomness.generators",
        "_create_generator call_and_check_generators",
    ),
    (
        "serialization.instances",
        "serialization.pickling.instances",
        "create_object fill_object load_interned set_raw_attributes",
    ),
    ("serialization.memory_guards", "serialization.memory.memory_guards", "guard_regions"),
    (
        "serialization.nan_objects",
        "serialization.pickling.nan_objects",
        "load_linked_column load_nan",
    ),
    (
        "serialization.reducers",
        "serialization.pickling.reducers",
        "_create_cached_function _create_code _fill_dispatcher _register_types _set_enum_state",
    ),
    ("serialization.result_classes", "serialization.user_classes.result_classes", "LazyModule"),
    ("serialization.set_layout", "serialization.pickling.set_layout", "build_set"),
    (
        "serialization.task_classes",
        "serialization.user_classes.task_classes",
        "fill_class_constant fill_task_class load_class_constant load_enum_value "
        "load_task_class select_enum_value",
    ),
    ("serialization.buffer_views", "serialization.adapters.pyarrow", "build_arrow_buffer"),
    (
        "serialization.tensors",
        "serialization.adapters.torch_tensors",
        "refuse_gradient refuse_hook set_autograd_state wrap_storage",
    ),
    ("serialization.library_objects", "serialization.adapters.torch_tensors", "load_storage"),
    ("serialization.buffer_views", "serialization.adapters.torch_tensors", "build_tensor_storage"),
    ("serialization.geometry_objects", "serialization.adapters.shapely", "load_geometry"),
    ("serialization.geometry_objects", "serialization.adapters.geopandas", "set_column_state"),
    (
        "serialization.open_datasets",
        "serialization.resource_types.file_identity",
        "FileIdentity VerifyingOpener",
    ),
    ("serialization.zarr_paths", "serialization.adapters.zarr_paths", "build_group"),
    (
        "serialization.storage_objects",
        "serialization.adapters.zarr",
        "set_store_state set_zarr_node_state",
    ),
    (
        "serialization.context.option_credentials",
        "serialization.adapters.fsspec",
        "create_file_system",
    ),
    ("serialization.storage_objects", "serialization.adapters.rioxarray", "RasterFile"),
    ("serialization.storage_objects", "serialization.adapters.xarray", "create_lazy_array"),
    ("serialization.library_objects", "serialization.pickling.stable_reducers", "set_attributes"),
)
DEFINING_MODULES: dict[str, dict[str, str]] = {}
"""By stored module and member, the module that defines it."""
for _stored_name, _defining_name, _member_names in _ROWS:
    _members = dict.fromkeys(_member_names.split(), f"caravel.{_defining_name}")
    DEFINING_MODULES.setdefault(f"caravel.{_stored_name}", {}).update(_members)


class _StoredModuleImporter:
    """A finder for `sys.meta_path`, and the loader of its modules."""

    def find_spec(self, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        return ModuleSpec(name, self) if name in DEFINING_MODULES else None  # type: ignore[arg-type]

    def create_module(self, spec: ModuleSpec) -> None:
        return None

    def exec_module(self, module: ModuleType) -> None:
        """Import nothing here: a defining module imports this one, possibly in another thread."""
        members = DEFINING_MODULES[module.__name__]

        def import_member(name: str) -> object:
            if name not in members:
                raise AttributeError(f"module {module.__name__!r} has no attribute {name!r}")
            return getattr(importlib.import_module(members[name]), name)

        vars(module)["__getattr__"] = import_member


def keep_stored_names(module_name: str) -> None:
    """Call this last in each defining module."""
    for stored_name, members in DEFINING_MODULES.items():
        for name in [name for name, item in members.items() if item == module_name]:
            member = getattr(sys.modules[module_name], name)
            member.__module__ = stored_name
            setattr(importlib.import_module(stored_name), name, member)


sys.meta_path.append(_StoredModuleImporter())
