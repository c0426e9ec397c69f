"""Splits a function's pickle into its globals, to name the one that differs between two runs.

It interprets the instructions as a graph, and runs no code.
"""

import hashlib
import operator
import pickletools
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

from caravel.serialization.pickle_digests import PickleHasher

_MUTATING_OPCODES = frozenset({"ADDITEMS", "APPEND", "APPENDS", "BUILD", "SETITEM", "SETITEMS"})


class PickleNode:
    __slots__ = ("children", "opcode", "value")

    def __init__(self, opcode: str, value: object, children: list["PickleNode"]) -> None:
        self.opcode, self.value, self.children = opcode, value, children


class PartDigests(NamedTuple):
    code: bytes  # Of the bytecode in the part.
    content: bytes


_ChildLister = Callable[[PickleNode], list[PickleNode]]
_get_children: _ChildLister = operator.attrgetter("children")


def hash_function_parts(
    pickle: bytes, buffers: Sequence[bytes], list_children: _ChildLister = _get_children
) -> dict[str, PartDigests]:
    """Return the digests of each global, and under the name "" those of the function itself."""
    payload, calls = parse_pickle(pickle, buffers)
    parts = {"": payload.children[0]}
    for call in calls:
        function_name, arguments = get_function_name(call), call.children[1].children
        if function_name == "assign_global":
            module_names = list(_iterate_strings(arguments[0].children[1:]))[:1]
            parts[".".join([*module_names, str(arguments[1].value)])] = arguments[2]
        elif function_name in ("assign_attribute", "assign_items"):
            parts[".".join(_iterate_strings(arguments[0].children[1:]))] = arguments[1]
        elif function_name == "set_function_state":  # Its last item has the function's globals.
            arguments[0].children += arguments[1].children[:-1]
        elif function_name.startswith(("set_", "fill_")) and arguments:
            arguments[0].children += arguments[1:]
    names = {node: name for name, node in parts.items() if node.children}
    return {name: _hash_part(node, names, list_children) for name, node in parts.items()}


def parse_pickle(pickle: bytes, buffers: Sequence[object]) -> tuple[PickleNode, list[PickleNode]]:
    """Return the pickled object, and every call that builds it.

    The `value` of a call is "discarded" if only its effect counts, as that of a state setter.
    """
    stack: list[Any] = []
    marks: list[int] = []
    memo: list[PickleNode] = []
    calls: list[PickleNode] = []
    remaining_buffers = iter(buffers)
    for opcode, value, _ in pickletools.genops(pickle):
        if (name := opcode.name) == "MARK":
            marks.append(len(stack))
        elif name == "MEMOIZE":
            memo.append(stack[-1])
        elif name.endswith("BINGET"):
            stack.append(memo[value])  # type: ignore[index]
        elif name != "STOP":
            is_mutation = name in _MUTATING_OPCODES
            has_mark = pickletools.markobject in opcode.stack_before
            start = marks.pop() if has_mark else len(stack) - len(opcode.stack_before) + is_mutation
            operands, stack[start:] = stack[start:], []
            if name in ("ADDITEMS", "FROZENSET"):
                operands.sort(key=lambda item: ascii(item.value))
            if is_mutation:
                stack[-1].children += operands
            elif name == "BINPERSID":  # The pickler's way to unify equal values.
                stack += operands
            elif name == "POP" and operands[0].opcode == "REDUCE":
                operands[0].value = "discarded"
            elif opcode.stack_after:
                value = next(remaining_buffers) if name == "NEXT_BUFFER" else value
                stack.append(PickleNode(name, value, operands))
                calls += stack[-1:] if name == "REDUCE" else ()
    return stack[-1], calls


def get_function_name(call: PickleNode) -> str:
    function = call.children[0]
    return function.children[1].value if function.opcode == "STACK_GLOBAL" else ""  # type: ignore[return-value]


def _iterate_strings(nodes: list[PickleNode]) -> Iterator[str]:
    """Only tuples are entered, since other objects can contain themselves."""
    for node in nodes:
        if type(node.value) is str:
            yield node.value
        elif node.opcode.startswith("TUPLE"):
            yield from _iterate_strings(node.children)


def _hash_part(
    root: PickleNode, names: dict[PickleNode, str], list_children: _ChildLister
) -> PartDigests:
    """Another global's value counts only by its name, since it is a part of its own."""
    hasher, code_hash, content_hash = PickleHasher(), hashlib.sha256(), hashlib.sha256()
    pending_nodes, indices = [root], dict[PickleNode, int]()
    while pending_nodes:
        node = pending_nodes.pop()
        if node in indices or (node in names and node is not root):
            content_hash.update(ascii(indices.get(node, names.get(node))).encode())
            continue
        value = hasher.hash_bytes(node.value) if type(node.value) is bytes else node.value
        if type(value) is bytes and value.endswith(b"code"):
            code_hash.update(value)
        children = list_children(node)
        content_hash.update(ascii((node.opcode, value, len(children))).encode())
        if children:
            indices[node] = len(indices)
            previous_values = (None, *(item.value for item in children))
            pairs = zip(previous_values, children, strict=False)
            pending_nodes += [item for key, item in pairs if key != "__firstlineno__"]
    return PartDigests(code_hash.digest(), content_hash.digest())
