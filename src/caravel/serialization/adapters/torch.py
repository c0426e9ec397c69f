"""PyTorch: tensors, modes, and the global random generator."""

from caravel.serialization.adapters.interface import LibraryAdapter
from caravel.serialization.adapters.torch_tensors import (
    TENSOR_ACCESS,
    describe_storage,
    list_hook_tables,
    reduce_storage_0_4,
    reduce_tensor_0_4,
)

ADAPTER = LibraryAdapter(
    stable_reducers_0_4={
        "torch:Tensor": reduce_tensor_0_4,
        "torch.storage:TypedStorage": reduce_storage_0_4,
        "torch.storage:UntypedStorage": reduce_storage_0_4,
    },
    singletons={"Generator": "torch:default_generator"},
    stable_classes=["Tensor", "Parameter", "TypedStorage", "UntypedStorage", "Size", "dtype"],
    traits={
        "tensor": ["Tensor"],
        "storage": ["TypedStorage", "UntypedStorage"],
        "raw_storage": ["UntypedStorage"],
        "generator": ["Generator"],
        "immutable": ["device", "dtype", "layout", "memory_format", "qscheme"],
    },
    weak_referents={"RemovableHandle": list_hook_tables},
    tensors=TENSOR_ACCESS,
    describe_buffer=describe_storage,
)
