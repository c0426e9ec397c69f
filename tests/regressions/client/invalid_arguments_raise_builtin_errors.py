"""Some extreme arguments raise a built-in exception instead of a `CaravelError`.

With --control the same calls get ordinary invalid arguments.
"""

import datetime
import functools

from _support import IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster

import caravel


def create_named_task(name):
    def return_one():
        return 1

    return_one.__name__ = return_one.__qualname__ = name
    return caravel.task(return_one)


def main():
    number = "ten" if IS_CONTROL else 10**400
    first_time = "then" if IS_CONTROL else datetime.datetime.min
    nested_list = functools.reduce(lambda item, _: [item], range(2 if IS_CONTROL else 5000), [])
    name = "tile" if IS_CONTROL else "tile\udcff"
    errors = {}
    with start_multi_user_cluster() as (cluster, _), cluster.connect() as client:
        node = caravel.task(abs).bind(-1)
        run = client.submit(node)
        calls = {
            "list_usage(datetime.min)": lambda: client.list_usage(first_time),
            "list_usage(10**400)": lambda: client.list_usage(number),
            "list_runs(submitted_before=10**400)": lambda: client.list_runs(
                submitted_before=number
            ),
            "submit(timeout=10**400)": lambda: client.submit(node, timeout=number),
            "result(timeout=10**400)": lambda: run.result(timeout=number),
            "task(timeout=10**400)": lambda: client.submit(
                caravel.task(abs, timeout=number).bind(1)
            ),
            "a surrogate in __name__": lambda: client.submit(create_named_task(name).bind()),
            "a deep list in submit_graph": lambda: client.submit_graph(
                {"a": (len, nested_list)}, "a"
            ),
        }
        for label, call in calls.items():
            try:
                call()
            except caravel.CaravelError:
                pass
            except Exception as error:
                errors[label] = type(error).__name__
    exit_with_verdict("success or a CaravelError", errors or "as expected", not errors)


if __name__ == "__main__":
    main()
