# shared-cluster: 1
"""A run completes, but nobody can read an output whose class forwards with `__getattr__`.

The same object works as an argument and as a global. The second output is an exception that a
task returns for a failed tile. The control's classes have no `__getattr__` and no `__init__`.
"""

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client

import caravel


class Scene:
    def __init__(self, metadata):
        self.metadata = metadata

    if not IS_CONTROL:

        def __getattr__(self, name):
            if name in self.metadata:
                return self.metadata[name]
            raise AttributeError(name)


class TileError(Exception):
    if not IS_CONTROL:

        def __init__(self, tile, reason):
            super().__init__(f"{tile}: {reason}")


def read_outcome(client, function, describe_value):
    run = client.submit(caravel.task(function).bind())
    return str(run.wait()), describe_outcome(lambda: describe_value(run.result()))


calls = [
    (lambda: Scene({"cloud_cover": 3}), vars),
    (lambda: [0.5, TileError("T33", "cloudy")], repr),
]
expected = [("completed", describe_value(function())) for function, describe_value in calls]
with start_value_client() as client:
    got = [read_outcome(client, *call) for call in calls]
exit_with_verdict(expected, got)
