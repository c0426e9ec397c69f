"""Hashes the literals that a function had at `bind`: defaults, closure, partial and bound object.

Loading the captured pickle would assign the client's globals, so this reads its instructions.
"""

import hashlib
from collections import defaultdict
from collections.abc import Callable, Iterator

from caravel.graph.identity.function_parts import (
    PickleNode,
    get_function_name,
    parse_pickle,
)
from caravel.serialization.adapters.registry import get_adapter
from caravel.serialization.pickle_digests import PickleHasher
from caravel.serialization.task_state.capture import FunctionCapture
from caravel.serialization.task_state.stored_function import decode_function
from caravel.serialization.user_classes.classes import get_package_name, resolve_class

# In the state that cloudpickle gives a library's closure.
_OMITTED_KEYS = frozenset({"__annotations__", "__globals__", "_cloudpickle_submodules"})
_CACHE_FUNCTION_NAMES = frozenset({"_create_cached_function", "create_filled_cache"})


def is_library_lock(cls: type) -> bool:
    return _is_library_lock_name(get_package_name(cls), cls.__name__)


def is_local_name(qualified_name: object) -> bool:
    """The attributes of any other function count as globals."""
    return "<" in str(qualified_name)


def _is_library_lock_name(module_name: str, name: str) -> bool:
    return name.endswith("Lock") and get_adapter(module_name).has_stateless_locks


def hash_captured_literals(capture: FunctionCapture, hash_class: Callable[[type], bytes]) -> bytes:
    """The digest omits globals, and the bodies of named functions."""
    stored = decode_function(capture.data)
    assert stored is not None
    buffers = [
        memoryview(item)
        if isinstance(item, bytes)
        else memoryview(capture.literals[item[0]].data)[item[1] : item[2]]
        for item in stored.buffers
    ]
    payload, calls = parse_pickle(stored.pickle, buffers)
    setters = defaultdict[PickleNode, list[PickleNode]](list)
    for call in calls:
        if call.value == "discarded" and (arguments := call.children[1].children):
            setters[arguments[0]] += call.children[0], *arguments[1:]
    digest, hash_bytes = hashlib.sha256(), PickleHasher().hash_bytes
    pending_nodes, indices = [payload.children[0]], dict[PickleNode, int]()
    while pending_nodes:
        if (node := pending_nodes.pop()) in indices:
            digest.update(b"%d," % indices[node])
            continue
        if node.opcode == "NEWOBJ" and get_function_name(node) == "VerifyingOpener":
            pending_nodes.append(node.children[1].children[0])
            continue
        label, children = _select_content(node, setters.get(node, []), hash_class)
        if isinstance(label, bytes | bytearray | memoryview):
            label = hash_bytes(memoryview(label))
        digest.update(ascii((node.opcode, label, len(children))).encode())
        if children:
            indices[node] = len(indices)
            pending_nodes += children
    return digest.digest()


def list_identifying_children(node: PickleNode) -> list[PickleNode]:
    """Omit the random IDs of libraries' locks and files, and what describes a machine's storage."""
    if node.opcode not in ("NEWOBJ", "REDUCE") or not (name := get_function_name(node)):
        return node.children
    module_name = str(node.children[0].children[0].value)
    if _is_library_lock_name(module_name, name) or name == "FileIdentity":
        return []
    length = get_adapter(module_name).identifying_lengths.get(name)
    return node.children[2].children[:length] if length and node.children[2:] else node.children


def _select_content(
    node: PickleNode, state: list[PickleNode], hash_class: Callable[[type], bytes]
) -> tuple[object, list[PickleNode]]:
    """Return a label of `node`, and those of its children and its setter's `state` that count."""
    if node.opcode == "EMPTY_DICT":
        return None, list(_iterate_kept_items(node.children))
    if node.opcode not in ("NEWOBJ", "REDUCE"):
        return node.value, node.children + state
    name, arguments = get_function_name(node), node.children[1].children
    module_name = str(node.children[0].children[0].value) if name else ""
    if (children := list_identifying_children(node)) is not node.children:
        return name, children
    if module_name.startswith("cloudpickle.") and name == "_make_function":
        return name, state
    if not module_name.startswith("caravel."):
        return None, node.children + state
    if name == "create_function":
        code, _, closure = arguments
        short_name, qualified_name, module, _, *literals = state[1].children[0].children
        defaults, keyword_defaults, attributes = literals[:3]
        identity = code if short_name.value == "<lambda>" else short_name
        children = [identity, qualified_name, module, closure, defaults, keyword_defaults]
        return name, [*children, attributes] if is_local_name(qualified_name.value) else children
    if name == "copy_class":
        return hash_class(resolve_class(str(arguments[0].value))), []
    if name == "resolve_module_class":
        return name, arguments
    if name in _CACHE_FUNCTION_NAMES or name == "Task":  # Without cached results and options.
        return "wrapper", arguments[:1]
    return None, node.children + state


def _iterate_kept_items(children: list[PickleNode]) -> Iterator[PickleNode]:
    for index, child in enumerate(children):
        key = children[index - index % 2].value
        if type(key) is not str or key not in _OMITTED_KEYS:
            yield child
