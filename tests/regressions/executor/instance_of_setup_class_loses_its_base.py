"""N449: With an instance among the arguments, a setup function's class fails `isinstance` for its own local base."""

from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client

import caravel


@caravel.setup
def define_band():
    global Band

    class Layer:
        pass

    class Band(Layer):
        def accepts_layer(self, other):
            return isinstance(other, Layer)


def check_band(band):
    return Band().accepts_layer(Band())


argument = None if IS_CONTROL else Band()
with start_value_client() as client:
    expected, got = call_directly(check_band, argument), run_task(client, check_band, argument)
exit_with_verdict(expected, got)
