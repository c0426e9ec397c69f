"""Checks the calls with which a pickle could give a tensor hooks, or indices out of its bounds."""

import importlib
from collections.abc import Callable
from typing import Any

from caravel.serialization.adapters.torch_tensors import refuse_gradient
from caravel.serialization.restricted.placeholders import refuse_value


def set_gradient(function: Callable[..., None], tensor: Any, state: Any) -> None:
    """A tensor that had a `grad_fn` has the hook `refuse_gradient`."""
    torch = importlib.import_module("torch")
    tensor_types = torch.Tensor, torch.nn.Parameter
    gradient, hooks, final_hooks = state
    if type(tensor) not in tensor_types or type(gradient) not in (*tensor_types, type(None)):
        refuse_value(f"a gradient for a {type(tensor).__name__}")
    are_lists = type(state) is tuple and type(hooks) is type(final_hooks) is list
    if not are_lists or hooks or any(item is not refuse_gradient for item in final_hooks):
        refuse_value("a tensor with hooks")
    function(tensor, state)


def build_sparse_tensor(_function: object, layout: Any, data: Any) -> Any:
    """PyTorch's own builder does not check the indices."""
    torch = importlib.import_module("torch")
    if layout is torch.sparse_coo:
        indices, values, size, is_coalesced = data
        return torch.sparse_coo_tensor(
            indices, values, size, check_invariants=True, is_coalesced=is_coalesced
        )
    compressed_indices, plain_indices, values, size = data
    return torch.sparse_compressed_tensor(
        compressed_indices, plain_indices, values, size, layout=layout, check_invariants=True
    )
