# case: function
# case: method
# case: hooks
# case: alias
# marks: slow
"""A sweep that seeds its generator again before each run fails with `SharedGeneratorError`.

The seeding code is imported inside `main`, is in a list of hooks, or is a stored bound method.
With --control `main` calls `RNG.seed(0)` itself.
"""

from _generator_programs import run_program, select_case
from _support import IS_CONTROL, exit_with_verdict

SETTINGS_SOURCE = """
import numpy as np

RNG = np.random.RandomState(0)

def reset_generator():
    RNG.seed(0)

class Model:
    def reset_state(self):
        RNG.seed(0)

HOOKS = [reset_generator]
"""
PROGRAM = """
def main():
    from settings import RNG
    {}
    for _ in range(2):
        {}
        print_result(bind_call(draw_number, RNG))

main()
"""
CASES = {
    "function": ("from settings import reset_generator", "reset_generator()"),
    "method": ("from settings import Model", "Model().reset_state()"),
    "hooks": ("global HOOKS; from settings import HOOKS", "for hook in HOOKS: hook()"),
    "alias": ("set_seed = RNG.seed", "set_seed(0)"),
}

if __name__ == "__main__":
    setup, call = select_case(CASES)
    source = PROGRAM.format(setup, "RNG.seed(0)" if IS_CONTROL else call)
    expected, got = run_program(source, SETTINGS_SOURCE)
    exit_with_verdict(expected, got, expected == got)
