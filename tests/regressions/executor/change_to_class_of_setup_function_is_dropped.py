# known-issue: N447
"""N447: The client's assignment to an attribute of a setup function's class does not reach tasks."""

from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client

import caravel


@caravel.setup
def define_settings():
    global SETTINGS

    class Settings:
        scale = 1

    SETTINGS = Settings() if IS_CONTROL else Settings


def get_scale():
    return SETTINGS.scale


SETTINGS.scale = 7
with start_value_client() as client:
    expected, got = call_directly(get_scale), run_task(client, get_scale)
exit_with_verdict(expected, got)
