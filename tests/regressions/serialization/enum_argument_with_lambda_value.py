# shared-cluster: 1
"""A member of a script's enum cannot be an argument if its value is a lambda.

The control passes the member's name.
"""

import enum

from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client


class Operation(enum.Enum):
    DOUBLE = enum.member(lambda value: value * 2)


def apply_operation(operation):
    return (Operation[operation] if IS_CONTROL else operation).value(4)


argument = "DOUBLE" if IS_CONTROL else Operation.DOUBLE
expected = call_directly(apply_operation, argument)
with start_value_client() as client:
    got = run_task(client, apply_operation, argument)
exit_with_verdict(expected, got)
