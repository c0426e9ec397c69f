# case: slice
# case: numpy-integer
# case: tuple
# marks: slow
"""A generator that only one task takes is refused, because an item that no task takes holds it too.

The trigger is a slice, a NumPy integer or a tuple among the keys. --control uses `int` or `str` keys.
"""

from _generator_programs import run_program, select_case
from _support import IS_CONTROL, exit_with_verdict

PROGRAM = """
def build_items():
    first, second = build_generator(0), build_generator(1)
    return {}

items = bind_call(build_items)
print_result([bind_call(draw_number, items[{}]), items[{}]])
"""
SEQUENCE = "{'generator': first}, first, 2, 3"
CASES = {
    "slice": ((SEQUENCE, "1", "2:"), (SEQUENCE, "1", "2")),
    "numpy-integer": ((SEQUENCE, "1", "np.int64(2)"), (SEQUENCE, "1", "2")),
    "tuple": (
        ("{(0, 0): first, (0, 1): first, (1, 0): 2}", "0, 0", "1, 0"),
        ("{'00': first, '01': first, '10': 2}", "'00'", "'10'"),
    ),
}

if __name__ == "__main__":
    expected, got = run_program(PROGRAM.format(*select_case(CASES)[IS_CONTROL]))
    exit_with_verdict(expected, got, expected == got)
