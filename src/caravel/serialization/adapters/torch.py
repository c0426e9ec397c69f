"""PyTorch: tensors, modes, and the global random generator."""

import functools
import struct
from collections.abc import Callable
from typing import Any

from caravel.serialization.adapters.interface import AllowedGlobals, LibraryAdapter, OptionAccess
from caravel.serialization.adapters.torch_guards import build_sparse_tensor, set_gradient
from caravel.serialization.adapters.torch_options import (
    read_torch_options,
    suspend_inference_mode,
    write_torch_options,
)
from caravel.serialization.adapters.torch_tensors import (
    TENSOR_ACCESS,
    describe_storage,
    list_hook_tables,
    reduce_storage_0_4,
    reduce_tensor_0_4,
)


class _GeneratorAccess:
    max_chosen_seed = 2**48  # Its default seed has 64 random bits.
    _seeded_state: Any = None

    def set_seed(self, module: Any, seed: bytes) -> None:
        # It uses 32 bits of its seed, so a sum, unlike a hash, is distinct within a plan.
        module.default_generator.manual_seed(sum(struct.unpack("<QI", seed)) % 2**32)
        self._seeded_state = module.default_generator.get_state()

    def has_drawn(self, module: Any) -> bool:
        state = module.default_generator.get_state()
        return self._seeded_state is None or not state.equal(self._seeded_state)

    def draw_seed(self, module: Any) -> bytes:
        return int(module.randint(2**63 - 1, (), device="cpu")).to_bytes(8, "little")

    def save_state(self, module: Any) -> Callable[[], object]:
        return functools.partial(module.set_rng_state, module.get_rng_state())

    def get_global_seed(self, module: Any) -> int:
        return int(module.initial_seed())

    def get_seed(self, generator: Any) -> int:
        return int(generator.initial_seed())

    def serialize_state(self, generator: Any) -> bytes:
        """The pickle of that state has an address."""
        return bytes(generator.get_state().tolist())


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
        "indexed": ["Tensor"],
        "immutable": ["device", "dtype", "layout", "memory_format", "qscheme"],
    },
    weak_referents={"RemovableHandle": list_hook_tables},
    tensors=TENSOR_ACCESS,
    describe_buffer=describe_storage,
    options={
        "torch": OptionAccess(
            read_torch_options,
            write_torch_options,
            is_default=lambda torch, options: options == (torch.float32, True, False),
        )
    },
    generators=_GeneratorAccess(),
    suspend_modes=suspend_inference_mode,
    listed_calls=r"set_(default_dtype|grad_enabled)|enable_grad|set_num_(interop_)?threads",
    allowed_globals=AllowedGlobals(
        data_names=(
            "Size _get_layout _rebuild_parameter _rebuild_tensor_v2 _rebuild_tensor_v3 "
            "caravel.build_tensor_storage caravel.load_storage caravel.refuse_gradient "
            "caravel.wrap_storage"
        ),
        constant_type_name="dtype",
        guards={
            "caravel.set_autograd_state": set_gradient,
            "_rebuild_sparse_tensor": build_sparse_tensor,
        },
    ),
)
