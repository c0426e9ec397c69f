"""The interface between the core and the adapter of a library."""

import contextlib
import operator
import weakref
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence, Sized
from contextlib import AbstractContextManager
from typing import Any, Literal, NamedTuple, Protocol

from caravel.serialization.resource_types.base import ResourceType

Reducer = Callable[[Any], Any]
"""Returns what `__reduce__` would, or `NotImplemented` to leave the object to the next rule."""

Trait = Literal[
    "constant",  # It is immutable or belongs to the process, so change detection skips it.
    "annotated",  # It is constant, but a program may assign public attributes to it.
    "immutable",  # Two copies are as good as one object.
    "value",  # It may be an item of a large collection that many tasks share.
    "view",  # While its native fields are unchanged, so is all of its pickle but the buffers.
    "frame",  # A dataframe. See `FrameAccess`.
    "tensor",  # See `TensorAccess`, also for the next two.
    "storage",
    "raw_storage",  # The one object that stands for the memory of tensors.
    "indexed",  # Its items are cheap, and are those of `keys()`, or else of its first axis.
    "generator",  # A random generator.
    "stateful",  # A copy would lack its connection, and a new one would lack its data.
]

ValuePath = tuple[str, tuple[str, ...]]
"""A module, and the attributes and keys below it."""
BufferKey = tuple[Callable[[Any, int, int], Any], int, int]
"""The function that builds a buffer on a NumPy array, and that buffer's address and size."""


class FrameAccess(NamedTuple):
    """For dataframes whose blocks are NumPy arrays. `objects` are the library's in one pickle."""

    # For one pickle, a reducer that gives each block its own array.
    create_separator: Callable[[], Reducer]
    # The array of each block of a frame. It may be one of the library's own types.
    list_block_values: Callable[[Any], list[Any]]
    # The NumPy array of each block that has one, after the block's index.
    list_blocks: Callable[[Any], list[tuple[int, Any]]]
    # Whether the library copies the block with that index before a write.
    is_block_shared: Callable[[Any, int], bool]
    # Takes a frame, the index of a block, its new array, and `is_block_shared`.
    replace_block: Callable[[Any, int, Any, bool], None]
    # These take `objects`. They return all arrays, and those that a write does and does not copy.
    list_inner_arrays: Callable[[list[Any]], list[Any]]
    list_lazy_copies: Callable[[list[Any]], list[Any]]
    list_unprotected_blocks: Callable[[list[Any]], list[Any]]


class StorageReducer(Protocol):
    """Reduces the tensors and storages of one pickle. A key identifies a storage."""

    omitted_storages: dict[int, object]  # By key, those of which only slices were pickled.

    def reduce_value(self, value: Any) -> Any: ...
    def list_overlapping_keys(self) -> list[int]: ...
    def collect_fixed_storages(self) -> dict[int, object]: ...


class TensorAccess(NamedTuple):
    # These take the keys of the storages to store whole, or None for all of them, and a function
    # that creates the `CodeReferences` for a hook.
    create_reducer: Callable[[Collection[int] | None, Callable[[], Any]], StorageReducer]
    create_argument_reducer: Callable[[Collection[int] | None, Callable[[], Any]], StorageReducer]
    reduce_for_comparison: Reducer  # Its pickle is never loaded.
    read_hidden_state: Callable[[Any], tuple[Any, ...] | None]  # Such as a gradient.
    find_storage: Callable[[Any], Any]
    copy_storage: Callable[[Any], Any]
    # Whether a recomputation gives the same bytes for the storage with this reduction.
    is_reproducible: Callable[[Any], bool]


class OptionAccess(NamedTuple):
    """Each function takes the module. `read` or `probe` runs at every bind and task."""

    read: Callable[[Any], Any]
    write: Callable[[Any, Any], object]
    export: Callable[[Any], Any] | None = None  # Returns what is sent, if `read` does not.
    # This value is not sent, so that a lazy import of the module leaves the context unchanged.
    default: object = None
    # A faster value that changes whenever that of `read` does, from the library's private state.
    probe: Callable[[Any], Any] | None = None
    # Takes a result of `read` too. If it is true, `reuse` ignores the import of the module.
    is_default: Callable[[Any, Any], object] | None = None
    # Takes variables too, and returns the options that the library derives from them.
    parse_variables: Callable[[Any, dict[str, str]], dict[str, Any]] | None = None
    # Takes two results of `read`, and no module. False if a result cannot depend on the difference.
    can_change_results: Callable[[Any, Any], bool] = lambda old, new: True
    keeps_imports: bool = False  # Whether a change by the top level of a sent module lasts.


class GeneratorAccess(Protocol):
    """Each method takes the module of a global random generator, or another instance."""

    def set_seed(self, module: Any, seed: bytes) -> None: ...
    def has_drawn(self, module: Any) -> bool: ...
    def draw_seed(self, module: Any) -> bytes: ...
    def save_state(self, module: Any) -> Callable[[], object]: ...


class LibraryGeneratorAccess(GeneratorAccess, Protocol):
    max_chosen_seed: int  # A larger seed comes from entropy.

    def get_global_seed(self, module: Any) -> int: ...
    def get_seed(self, generator: Any) -> int: ...
    def serialize_state(self, generator: Any) -> bytes: ...


class Setting(NamedTuple):
    """State of the process that only functions reach. Both also work without the library."""

    read: Callable[[], Any]
    write: Callable[[Any], None]


class WriterType(NamedTuple):
    """A file object that holds data in memory. An executor writes that out after each task."""

    # "flush" keeps it open. Its file is unreadable until "close", or absent until "upload".
    step: Literal["flush", "close", "upload"]
    module_name: str
    class_name: str
    is_writing: Callable[[Any], object]
    write_out: Callable[[Any], object] = operator.methodcaller("close")


def is_writing(writer: Any) -> bool:
    with contextlib.suppress(Exception):  # It is not initialized.
        return not writer.closed and bool(writer.writable())
    return False


class AllowedGlobals(NamedTuple):
    """What another user's pickle may name. Names are separated by spaces.

    A stored function of the adapter itself has the prefix "caravel.".
    """

    data_names: str = ""  # Each only builds data, whatever data it is called with.
    base_names: str = ""  # So do the subclasses of these inside the package.
    constant_type_name: str = ""  # Each global of this type is data.
    module_names: str = ""  # A pickle may import these, besides the package.
    # Each is called with the global, and then with the pickle's arguments.
    guards: Mapping[str, Callable[..., Any]] = {}
    placeholder_guards: Mapping[str, Callable[..., Any]] = {}  # They accept placeholders.
    # By class name, builds an instance from the class and its state, without its constructor.
    builders: Mapping[str, Callable[[Any, Any], Any]] = {}
    has_dict_subclasses: bool = False  # Whether some of `base_names` pickle as a dict.
    handle_name: str = ""  # The attribute with a handle of the owner's file. It is removed.
    refusal_reasons: Mapping[str, str] = {}  # By module, why a value with its classes is refused.


class FieldAccess(NamedTuple):
    """For a class whose framework derives fields from the globals of its module."""

    read_settings: Callable[[Any], dict[str, Any]]  # Takes the class. The keys are field names.
    write_settings: Callable[[Any, dict[str, Any]], None]


class LibraryAdapter(NamedTuple):
    """A class name is that of a class of the library. Only "base names" cover subclasses too."""

    # Pickling. The bytes of an output must not change: see docs/stored-formats.md.
    reducers: Mapping[str, Reducer] = {}  # By class name, for every pickle.
    output_reducers: Mapping[str, Reducer] = {}  # These replace `reducers` in a task's output.
    base_reducers: Mapping[str, Reducer] = {}  # By base name. They follow `reducers`.
    # By "module:name" of a base class, for canonical pickles. They apply to subclasses inside the
    # package, and for a frame also to those of the user that pickle as their base does.
    stable_reducers: Mapping[str, Reducer] = {}
    # Replace `reducers` and `stable_reducers` where a restore needs the bytes of 0.2 to 0.4.
    reducers_0_4: Mapping[str, Reducer] = {}
    stable_reducers_0_4: Mapping[str, Reducer] = {}
    # By class name, for a function's globals and closures, which need no stable bytes.
    state_reducers: Mapping[str, Reducer] = {}
    state_checks: Mapping[str, Callable[[Any], None]] = {}  # Likewise. They raise to refuse.
    singletons: Mapping[str, str] = {}  # By class name, "module:path" of a process's own instance.
    # By the name of a class with `__del__`, whether copies of an instance with these attributes
    # are safe. None declares that all are, as `__caravel_copyable__` does.
    copy_conditions: Mapping[str, Callable[[dict[str, Any]], bool] | None] = {}

    # Recomputation of outputs.
    stable_classes: Collection[str] | Literal[True] = ()  # Equal values have equal pickles.
    is_geospatial: bool = False  # A read may fill caches in its objects, and they hold paths.
    has_unstable_arrays: bool = False  # Its objects hold workspaces, timings or unordered sums.
    # Takes the `OutputPickler` and each object of the library, and precedes all reducers.
    reduce_output: Callable[[Any, Any], Any] | None = None

    # Change detection and shared memory.
    traits: Mapping[Trait, Collection[str]] = {}  # The base names that have each trait.
    traversable_modules: Collection[str] = ()  # The state of their native types is references.
    cache_attributes: Mapping[str, Collection[str]] = {}  # By base name, those that a read stores.
    # Attributes of any of its objects that a read fills, and that may be emptied between tasks.
    disposable_caches: Collection[str] = ()
    # By class name, fills the caches that cannot be emptied, before an executor's snapshot.
    cache_fillers: Mapping[str, Callable[[Any], object]] = {}
    # By class name, lists the objects that an instance holds weakly, and its pickle strongly.
    weak_referents: Mapping[str, Callable[[Any], list[Any]]] = {}
    frames: FrameAccess | None = None
    tensors: TensorAccess | None = None
    # Whether an instance is read-only, but may share its memory with a writable NumPy array.
    is_buffer_type: Callable[[type], bool] = lambda _: False
    list_buffers: Callable[[Any], list[Any]] = lambda value: [value]  # Those of such an instance.
    describe_buffer: Callable[[Any], BufferKey | None] = lambda _: None

    # The context of a task.
    options: Mapping[str, OptionAccess] = {}  # By the names in `registry.OPTION_MODULE_NAMES`.
    option_objects: Collection[str] = ()  # "module:name" of each object that holds those options.
    option_prefixes: tuple[str, ...] = ()  # A change below these dotted names is one of an option.
    # For a dotted name without its package. Other configuration calls on a client are refused.
    listed_calls: str = ""  # A pattern of those whose effects are sent, or change no result.
    # For the name of a function, base class or protocol, "module:path" of each value it changes.
    registries: Mapping[str, Sequence[str]] = {}
    # Takes the names that code uses, and returns further modules and paths of that kind.
    list_registry_paths: Callable[[frozenset[str]], list[ValuePath]] = lambda _: []
    # Returns the collections whose length changes when that result may.
    list_registry_tables: Callable[[], list[Sized]] = list
    settings: Mapping[str, Setting] = {}  # By the names in `registry.SETTINGS`.
    accessor_classes: Collection[str] = ()  # "module:name" of those that users can extend.
    list_variable_names: Callable[[], list[str]] = list  # Those that it reads from a copy.
    generators: LibraryGeneratorAccess | None = None
    # Encloses the load of a value in a client, whose present modes must not apply to it.
    suspend_modes: Callable[[], AbstractContextManager[Any]] | None = None
    prepare_function: Callable[[], None] | None = None  # Follows each load of a task's function.
    # Return the objects that an executor closes after each task, such as figures, and keep some
    # of them open while the referenced object exists.
    list_open_objects: Callable[[], Iterable[object]] = list
    keep_open: Callable[[set[object], weakref.ref[Any]], None] = lambda objects, reference: None

    # Connections, open files and threads.
    # By "package.Class". Stored pickles have these keys.
    resource_types: Mapping[str, ResourceType] = {}
    # It generates a subclass for each service in these modules. Others may have their own state.
    generating_modules: tuple[str, ...] = ()
    writer_types: Sequence[WriterType] = ()  # A type precedes those that it can wrap.
    has_open_upload: Callable[[], bool] | None = None  # Such a writer has no descriptor.
    # Takes the descriptors without a Python stream, and returns the number of closed writers.
    write_out_descriptors: Callable[[set[int]], int] = lambda _: 0
    count_fork_safe_threads: Callable[[], int] = int  # Those that it starts again after a fork.

    # The user's classes, the identity of calls, and other users' values.
    fields: FieldAccess | None = None
    is_lazy_attribute: Callable[[str], bool] = lambda _: False  # It adds its objects to a class.
    has_stateless_locks: bool = False  # Its locks have no state but a random token.
    # By class name, the number of items at the start of its state that identify an instance.
    identifying_lengths: Mapping[str, int] = {}
    # By class name, takes an instance and a hash function, and returns its parts in a fixed order.
    ordered_components: Mapping[str, Callable[[Any, Callable[[Any], bytes]], object]] = {}
    allowed_globals: AllowedGlobals | None = None
