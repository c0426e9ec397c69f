"""Reductions of PyTorch tensors that keep their gradients, hooks and shared storages."""

import functools
import importlib
import itertools
import operator
import pickle
import sys
import warnings
import weakref
from collections.abc import Callable, Collection
from typing import Any

from caravel.protocol.errors import SerializationError
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.adapters.interface import BufferKey, TensorAccess
from caravel.serialization.adapters.registry import describe_class, has_trait
from caravel.serialization.pickling.pickler import (
    PICKLE_PROTOCOL,
    CodePickler,
    CodeReferences,
    Dependency,
)


class _HookPickler(CodePickler):
    """Pickles a hook as a trial, without the tensors and nodes that it holds."""

    def persistent_id(self, value: Any) -> object:
        cls: type = type(value)
        return 0 if describe_class(cls).tensors or issubclass(cls, Dependency) else None


class HookFilter:
    """Most tasks never run the hooks of a tensor, so an unpicklable one fails only its call."""

    def __init__(self, create_references: Callable[[], CodeReferences | None]) -> None:
        self._create_references = create_references
        self._pickler: _HookPickler | None = None  # Its memo has what the hooks share.

    def replace_hook(self, hook: Any) -> Any:
        self._pickler = self._pickler or _HookPickler(len, self._create_references(), _skip_buffer)
        try:
            self._pickler.dump(hook)
        except Exception as error:
            self._pickler = None
            name = getattr(hook, "__qualname__", type(hook).__qualname__)
            return functools.partial(refuse_hook, name, type(error).__name__)
        return hook


def _skip_buffer(buffer: object) -> None:
    """A callback that returns None keeps `buffer` out of the pickle."""


class TensorReducer:
    """Reduces the tensors of one pickle."""

    def __init__(
        self, shared_keys: Collection[int] | None, replace_hook: Callable[[Any], Any] | None = None
    ) -> None:
        """Each storage of `shared_keys` is stored whole and once. None stands for all storages."""
        self._shared_keys = shared_keys
        self._replace_hook = replace_hook
        self._shared_storages: dict[int, object] = {}
        self.omitted_storages: dict[int, object] = {}
        # By key, a storage that keeps the key in use, and the byte ranges that tensors view.
        self._ranges: dict[int, tuple[object, list[tuple[int, int]]]] = {}

    def list_overlapping_keys(self) -> list[int]:
        """Return the keys of the storages in which two of the reduced tensors may overlap."""
        return [
            key
            for key, (_, ranges) in self._ranges.items()
            if any(first[1] > second[0] for first, second in itertools.pairwise(sorted(ranges)))
        ]

    def collect_fixed_storages(self) -> dict[int, object]:
        """Return by key those that cannot be resized, as is each that shares NumPy's memory."""
        storages: dict[int, Any] = {key: item for key, (item, _) in self._ranges.items()}
        return {key: item for key, item in storages.items() if not item.resizable()}

    def reduce_value(self, value: Any) -> Any:
        cls: type = type(value)
        if not has_trait(cls, "tensor"):
            return self._reduce_storage(value)
        autograd_state = read_autograd_state(value)
        if self._is_separate_slice(value):
            value = value.detach().clone().requires_grad_(value.requires_grad)
        elif autograd_state is None:
            return NotImplemented
        if autograd_state is None:
            return value.__reduce_ex__(PICKLE_PROTOCOL)
        with warnings.catch_warnings(action="ignore"):  # PyTorch warns that it omits the hooks.
            reduction = value.__reduce_ex__(PICKLE_PROTOCOL)
        if type(reduction) is not tuple or len(reduction) != 2:  # A subclass sends its own state.
            return NotImplemented
        gradient, *hook_groups = autograd_state
        state = gradient, *map(self._replace_hooks, hook_groups)
        return *reduction, state, None, None, set_autograd_state

    def _replace_hooks(self, hooks: Any) -> Any:
        """`hooks` is a result of `_read_hooks`."""
        old_hooks = hooks if type(hooks) is list else list(hooks.values())
        new_hooks = list(map(self._replace_hook, old_hooks)) if self._replace_hook else old_hooks
        return hooks if all(map(operator.is_, old_hooks, new_hooks)) else new_hooks

    def _is_separate_slice(self, tensor: Any) -> bool:
        """A slice would be stored with all of its base, which is no part of its value."""
        torch = sys.modules["torch"]
        if type(tensor) is not torch.Tensor or tensor.layout != torch.strided or vars(tensor):
            return False
        if tensor.is_nested or (storage := tensor.untyped_storage()).nbytes() <= tensor.nbytes:
            return False
        if self._is_whole(storage):
            return False
        if tensor.numel():
            start, strides = tensor.storage_offset(), tensor.stride()
            stop = start + 1 + sum((n - 1) * x for n, x in zip(tensor.shape, strides, strict=True))
            self._add_range(storage, start * tensor.element_size(), stop * tensor.element_size())
        return True

    def _reduce_storage(self, typed_storage: Any) -> Any:
        """PyTorch writes the address of a storage into its pickle, as a key."""
        storage = getattr(typed_storage, "_untyped_storage", typed_storage)
        dtype = getattr(typed_storage, "dtype", None)
        self._add_range(storage, 0, storage.nbytes())
        if not self._is_shared(storage):
            return _reduce_content(storage, dtype)
        # The untyped storage is an object of the pickle, so an argument can be linked to it.
        if (storage := self._shared_storages.setdefault(storage._cdata, storage)) is typed_storage:
            return _reduce_content(storage, None)
        return wrap_storage, (storage, dtype)

    def _is_shared(self, storage: Any) -> bool:
        return self._shared_keys is None or storage._cdata in self._shared_keys

    def _is_whole(self, storage: Any) -> bool:
        return self._is_shared(storage)

    def _add_range(self, storage: Any, start: int, stop: int) -> None:
        self._ranges.setdefault(storage._cdata, (storage, []))[1].append((start, stop))


class ArgumentTensorReducer(TensorReducer):
    """Every storage is an object of the pickle, so that other values can be linked to it."""

    def __init__(
        self, whole_keys: Collection[int] | None, replace_hook: Callable[[Any], Any]
    ) -> None:
        """A slice is sent with its base if that is in `whole_keys`. None stands for all."""
        super().__init__(None, replace_hook)
        self._whole_keys = whole_keys

    def _is_separate_slice(self, tensor: Any) -> bool:
        """`reshape` copies a slice with gaps, but would return a view of its compact copy."""
        torch = sys.modules["torch"]
        is_plain = type(tensor) is torch.Tensor and tensor.layout == torch.strided
        return is_plain and tensor.is_contiguous() and super()._is_separate_slice(tensor)

    def _is_whole(self, storage: Any) -> bool:
        if self._whole_keys is None or storage._cdata in self._whole_keys:
            return True
        self.omitted_storages[storage._cdata] = storage
        return False


def find_storage(tensor: Any) -> Any:
    """Return the one object that stands for the memory of `tensor`, or None if it has none."""
    try:
        return tensor.untyped_storage()
    except (RuntimeError, ValueError):  # It is sparse, uninitialized, or wraps other tensors.
        return None


def list_hook_tables(value: Any) -> list[Any]:
    """Return the dicts that the pickle of a `RemovableHandle` has. It holds them only weakly."""
    tables = (reference() for reference in (value.hooks_dict_ref, *value.extra_dict_ref))
    return [item for item in tables if item is not None]


def _reduce_content(storage: Any, dtype: object) -> tuple[Any, ...]:
    data = pickle.PickleBuffer(_view_storage(storage.cpu()))
    return load_storage, (data, dtype, str(storage.device))


def wrap_storage(storage: Any, dtype: Any) -> Any:
    torch = importlib.import_module("torch")
    options = {"dtype": dtype or torch.uint8, "_internal": True}
    return torch.TypedStorage(wrap_storage=storage._untyped_storage, **options)


def read_autograd_state(tensor: Any) -> tuple[Any, ...] | None:
    """Return what PyTorch's own pickle omits: the gradient, and the two kinds of hook."""
    gradient = tensor.grad if tensor.is_leaf or tensor.retains_grad else None
    hooks = _read_hooks(tensor._backward_hooks)
    final_hooks = _read_hooks(getattr(tensor, "_post_accumulate_grad_hooks", None))
    if not tensor.is_leaf:
        final_hooks = [refuse_gradient]  # Only a leaf can have such hooks of its own.
    return (gradient, hooks, final_hooks) if gradient is not None or hooks or final_hooks else None


def _read_hooks(hooks: dict[int, Any] | None) -> Any:
    """Return `hooks` itself if a `RemovableHandle` refers to it, and otherwise its values.

    The keys come from a counter of the process, so they are sent only if a handle needs them.
    """
    if not hooks:
        return []
    return hooks if weakref.getweakrefcount(hooks) else list(hooks.values())


def set_autograd_state(tensor: Any, state: tuple[Any, ...]) -> None:
    gradient, hooks, final_hooks = state
    _set_gradient(tensor, gradient)
    requires_grad = tensor.requires_grad
    if hooks != [] or final_hooks != []:  # In a reference cycle, a dict may still be empty.
        tensor.requires_grad_(True)  # A parameter may have been frozen after their registration.
        _set_hooks(tensor, hooks, "_backward_hooks", "register_hook")
        _set_hooks(
            tensor, final_hooks, "_post_accumulate_grad_hooks", "register_post_accumulate_grad_hook"
        )
        tensor.requires_grad_(requires_grad)


def _set_gradient(tensor: Any, gradient: Any) -> None:
    """The setter of `grad` checks the shape and dtype, which an assignment to `data` can change."""
    if gradient is None or (
        gradient.dtype == tensor.dtype and (tensor.is_nested or gradient.shape == tensor.shape)
    ):
        tensor.grad = gradient
        return
    data = tensor.data
    tensor.data = data.new_empty(gradient.shape, dtype=gradient.dtype)
    tensor.grad = gradient
    tensor.data = data


def _set_hooks(tensor: Any, hooks: Any, attribute_name: str, method_name: str) -> None:
    if type(hooks) is list:
        for hook in hooks:
            getattr(tensor, method_name)(hook)
        return
    setattr(tensor, attribute_name, hooks)
    # A later registration must not reuse a key of `hooks`.
    handle_class = importlib.import_module("torch.utils.hooks").RemovableHandle
    handle_class.next_id = max(handle_class.next_id, max(hooks, default=-1) + 1)


def refuse_hook(name: str, error_name: str, tensor: Any) -> None:
    raise SerializationError(
        f"backward() reached the hook {name} of a tensor of shape={tuple(tensor.shape)}, whose "
        f"pickle raised {error_name}; register the hook inside the task, or remove it before bind"
    )


def refuse_gradient(tensor: Any) -> None:
    raise SerializationError(
        f"backward() reached a tensor of shape={tuple(tensor.shape)} whose grad_fn is in another "
        "process, so the gradient cannot reach its inputs; compute the tensor and call backward() "
        "in one task, or send tensor.detach()"
    )


def load_storage(data: Any, dtype: Any, device: str) -> Any:
    """Copy `data`, because a storage that borrows its memory cannot be resized."""
    torch = importlib.import_module("torch")
    storage = torch.UntypedStorage(len(data))
    memoryview(_view_storage(storage)).cast("B")[:] = data
    if device != "cpu":
        storage = torch.UntypedStorage(len(data), device=device).copy_(storage)
    # `torch.load` also types an untyped storage, and the loaders of tensors rely on it.
    return torch.TypedStorage(wrap_storage=storage, dtype=dtype or torch.uint8, _internal=True)


def _view_storage(storage: Any) -> Any:
    """Return no `memoryview`: collecting an exported one can crash (CPython gh-77894)."""
    import ctypes

    if not storage.nbytes():
        return bytearray()
    array: Any = (ctypes.c_ubyte * storage.nbytes()).from_address(storage.data_ptr())
    array.owner = storage
    return array


def build_tensor_storage(base: Any, offset: int, size: int) -> Any:
    """Return a typed storage, as `load_storage` does. PyTorch has no read-only one."""
    data = base.ravel("K").view("u1")[offset : offset + size]
    torch = importlib.import_module("torch")
    storage = torch.from_numpy(data if data.flags.writeable else data.copy()).untyped_storage()
    return torch.TypedStorage(wrap_storage=storage, dtype=torch.uint8, _internal=True)


def describe_storage(value: Any) -> BufferKey | None:
    is_storage = (type(value).__module__, type(value).__name__) == (
        "torch.storage",
        "UntypedStorage",
    )
    if is_storage and value.device.type == "cpu" and not value.resizable():
        return build_tensor_storage, value.data_ptr(), value.nbytes()
    return None


def reduce_storage_0_4(storage: Any) -> Any:
    untyped_storage = getattr(storage, "_untyped_storage", storage)
    return _reduce_content(untyped_storage, getattr(storage, "dtype", None))


def reduce_tensor_0_4(tensor: Any) -> Any:
    """A slice would be stored with all of its base, which is no part of its value."""
    torch = sys.modules["torch"]
    if type(tensor) is not torch.Tensor or tensor.layout != torch.strided or vars(tensor):
        return NotImplemented
    if tensor.is_nested or tensor.untyped_storage().nbytes() <= tensor.nbytes:
        return NotImplemented
    compact_tensor = tensor.detach().clone().requires_grad_(tensor.requires_grad)
    return compact_tensor.__reduce_ex__(PICKLE_PROTOCOL)


def _is_reproducible(reduction: Any) -> bool:
    """By default, GPU kernels are nondeterministic."""
    return type(reduction) is tuple and reduction[0] is load_storage and reduction[1][-1] == "cpu"


TENSOR_ACCESS = TensorAccess(
    create_reducer=lambda keys, create_references: TensorReducer(
        keys, HookFilter(create_references).replace_hook
    ),
    create_argument_reducer=lambda keys, create_references: ArgumentTensorReducer(
        keys, HookFilter(create_references).replace_hook
    ),
    reduce_for_comparison=lambda value: TensorReducer(None, id).reduce_value(value),
    read_hidden_state=read_autograd_state,
    find_storage=find_storage,
    copy_storage=operator.methodcaller("clone"),
    is_reproducible=_is_reproducible,
)

keep_stored_names(__name__)
