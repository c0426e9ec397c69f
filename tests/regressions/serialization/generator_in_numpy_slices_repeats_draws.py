# case: numpy-bounds
# case: two-dimensions
# marks: slow
"""Two tasks draw equal numbers from one generator, without an error.

They take it through slices with NumPy integer bounds, or from a two-dimensional array of objects.
--control uses `int` bounds, or one dimension.
"""

from _generator_programs import run_program, select_case
from _support import IS_CONTROL, exit_with_verdict

PROGRAM = """
def build_items():
    generator = build_generator(0)
    return {}

items = bind_call(build_items)
print_result([bind_call({}, items[key]) for key in np.s_[{}]])
"""
CASES = {
    "numpy-bounds": (
        ("[generator] * 2", "draw_from_first", ":np.int64(1), np.int64(1):"),
        ("[generator] * 2", "draw_from_first", ":1, 1:"),
    ),
    "two-dimensions": (
        ("np.full((1, 2), generator)", "draw_number", "(0, 0), (0, 1)"),
        ("np.full(2, generator)", "draw_number", "0, 1"),
    ),
}

if __name__ == "__main__":
    direct_output, got = run_program(PROGRAM.format(*select_case(CASES)[IS_CONTROL]))
    expected = direct_output, "SharedGeneratorError"
    exit_with_verdict(" or ".join(expected), got, got in expected)
