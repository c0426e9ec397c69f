"""SciPy: k-d trees, sparse matrices, and the error actions of special functions."""

import operator
from typing import Any

from caravel.serialization.adapters.interface import AllowedGlobals, LibraryAdapter, OptionAccess
from caravel.serialization.context.option_helpers import Options
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL

# The 8-byte fields of SciPy's `ckdtreenode` are split_dim, children, split, start_idx, end_idx,
# the pointers less and greater, and the indices from which a load recomputes those pointers.
_TREE_NODE_FIELD_COUNT = 9


def _reduce_kd_tree(tree: Any) -> Any:
    constructor, arguments, state, *_ = tree.__reduce_ex__(PICKLE_PROTOCOL)
    if type(state) is not tuple or len(state[0]) != tree.size * _TREE_NODE_FIELD_COUNT * 8:
        return NotImplemented
    node_bytes = state[0].copy()
    nodes = node_bytes.view("i8").reshape(tree.size, _TREE_NODE_FIELD_COUNT)
    nodes[:, 5:7] = 0
    return constructor, arguments, (node_bytes, *state[1:])


def _export_special_errors(special: Any) -> Options | None:
    """Only `memory` has another default than "ignore"."""
    actions: Options = special.geterr()
    is_default = all(x == ("raise" if key == "memory" else "ignore") for key, x in actions.items())
    return None if is_default else actions


ADAPTER = LibraryAdapter(
    stable_reducers={"scipy.spatial._ckdtree:cKDTree": _reduce_kd_tree},
    stable_reducers_0_4={"scipy.spatial._ckdtree:cKDTree": _reduce_kd_tree},
    copy_conditions={"netcdf_file": lambda attributes: attributes.get("mode") == "r"},
    stable_classes=[
        f"{name}_{kind}" for name in ("coo", "csc", "csr") for kind in ("array", "matrix")
    ],
    has_unstable_arrays=True,
    cache_attributes={"_cs_matrix": ["_has_canonical_format", "_has_sorted_indices"]},
    options={
        "scipy.special": OptionAccess(
            operator.methodcaller("geterr"),
            lambda special, actions: special.seterr(**actions),
            _export_special_errors,
        )
    },
    allowed_globals=AllowedGlobals(
        base_names="_spbase spmatrix", module_names="scipy.sparse", has_dict_subclasses=True
    ),
)
