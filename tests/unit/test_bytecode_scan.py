"""The bytecode scan gives the same names on every Python version."""

import pytest

from caravel.serialization.modules.bytecode_scan import scan_names


@pytest.mark.parametrize(
    ("statement", "assigned", "mutated", "called"),
    [
        ("self.gain = value", set(), set(), set()),
        ("self.table[0] = value", set(), set(), set()),
        ("print(value, self.table.pop())", set(), set(), set()),
        ("value.gain = self", {"gain"}, set(), set()),
        ("settings.gain = value", {"gain"}, {"settings"}, set()),
        ("settings.table[value] = self", set(), {"settings", "table"}, set()),
        ("settings.table[1:] = value", set(), {"settings", "table"}, set()),
        ("table.append(value)", set(), {"table"}, {"table"}),
        ("model.fit(value, weight=1)", set(), set(), {"model"}),
        ("model.fit(*value)", set(), set(), {"model"}),
    ],
)
def test_scan_finds_written_names(statement, assigned, mutated, called):
    usage = scan_names(compile(f"def method(self, value):\n    {statement}", "<test>", "exec"))
    assert usage[1:] == (assigned, mutated, called)
