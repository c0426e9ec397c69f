"""Prints programs for compare_programs.py whose arguments share data with a global or each other.

A refusal at `bind` is reported as an error. Only a different value is a violation.
"""

PRELUDE = """\
import collections, dataclasses, functools, types, numpy as np, pandas as pd
@dataclasses.dataclass
class Holder: item: object
class SlotHolder:
    __slots__ = ("item",)
    def __init__(self, item): self.item = item
def compare(label, function, *arguments):
    try: node = caravel.task(function, retries=0).bind(*arguments)
    except caravel.CaravelError as error: return print("@error", label, str(error)[:150])
    expected = repr(function(*arguments))
    try: results = {repr(client.submit(node).result(90)) for _ in range(2)}
    except caravel.RunFailedError as error: return print("@error", label, str(error)[70:220])
    print("@equal" if results == {expected} else f"@different {label} {expected=} {results=}")
client = caravel.connect()
"""
# Each has an expression that holds a value, and one that reads the value from the holder.
HOLDERS = [
    ("%s", "%s"),
    ("[%s]", "%s[0]"),
    ("{'a': (%s,)}", "%s['a'][0]"),
    ("Holder(%s)", "%s.item"),
    ("SlotHolder(%s)", "%s.item"),
    ("types.SimpleNamespace(item=%s)", "%s.item"),
    ("collections.OrderedDict(a=%s)", "%s['a']"),
    ("collections.deque([%s])", "%s[0]"),
    ("functools.partial(len, %s)", "%s.args[0]"),
]
# Each has a value, an alias of it, and a write through the alias.
VALUES = {
    "list": ("[1]", "value", "%s.append(2)"),
    "set": ("{1}", "value", "%s.add(2)"),
    "instance": ("Holder(1)", "value", "%s.item += 1"),
    "namespace": ("types.SimpleNamespace(a=[1])", "value", "%s.a.append(2)"),
    "bytearray": ("bytearray(2)", "value", "%s[0] += 1"),
    "array": ("np.zeros(4)", "value", "%s[0] += 1"),
    "view": ("np.zeros(4)", "value[::-2]", "%s[0] += 1"),
    "large_view": ("np.zeros((600, 500))", "value.T[1:]", "%s[0] += 1"),
    "frame": ("pd.DataFrame({'a': [1]})", "value", "%s.loc[0, 'a'] += 1"),
}

if __name__ == "__main__":
    for value_index, (name, (value, alias, write)) in enumerate(VALUES.items()):
        print(f"=== {name}\n{PRELUDE}", end="")
        for index, (holder, reader) in enumerate(HOLDERS):
            other_holder, other_reader = HOLDERS[(index + value_index) % len(HOLDERS)]
            argument, other = holder % alias, other_holder % "value"
            statement, label = write % (reader % "first"), f"{argument} and {other}"
            print(f"value = {value}; SHARED = {other}")
            print(f"def write_global(first): {statement}; return repr({other_reader % 'SHARED'})")
            print(f"compare({'global: ' + label!r}, write_global, {argument})")
            print(f"value = {value}")
            print(
                f"def write_other(first, last): {statement}; return repr({other_reader % 'last'})"
            )
            print(f"compare({'arguments: ' + label!r}, write_other, {argument}, {other})")
