# marks: slow
"""A task's read-only view of `os.environ` loses the task's variables once it is returned.

The task loads its settings as `load_dotenv()` does, and returns them above a dict of defaults. The
next task and the client then read the default without an error. The control returns a plain
dict in place of `os.environ`.
"""

import collections
import os
import types

from _support import (
    IS_CONTROL,
    call_directly,
    describe_outcome,
    exit_with_verdict,
    start_value_client,
)

import caravel

TIMEOUT_S = 120


@caravel.task
def load_settings():
    variables = {} if IS_CONTROL else os.environ
    variables.update(JOB_SCALE="7")
    return types.MappingProxyType(collections.ChainMap(variables, {"JOB_SCALE": "1"}))


@caravel.task
def scale_value(value, settings):
    return value * int(settings["JOB_SCALE"])


def summarize_outputs(product, settings):
    return product, settings["JOB_SCALE"]


expected = call_directly(
    lambda: summarize_outputs(scale_value(6, load_settings()), load_settings())
)
with start_value_client() as client:
    settings_node = load_settings.bind()
    run = client.submit([scale_value.bind(6, settings_node), settings_node])
    got = describe_outcome(lambda: summarize_outputs(*run.result(timeout=TIMEOUT_S)))
exit_with_verdict(expected, got)
