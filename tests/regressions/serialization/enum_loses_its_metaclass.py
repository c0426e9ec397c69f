# shared-cluster: 1
"""A task's copy of an enum lacks its metaclass, so it iterates over other members.

The control filters the members in the task.
"""

import enum

from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client


class ValidClassesType(enum.EnumType):
    def __iter__(cls):
        return (member for member in super().__iter__() if member.value)


class LandCover(enum.Enum, metaclass=ValidClassesType):
    NODATA = 0
    CROP = 1
    WATER = 2


def list_class_names():
    return [member.name for member in LandCover if member.value or not IS_CONTROL]


expected = call_directly(list_class_names)
with start_value_client() as client:
    got = run_task(client, list_class_names)
exit_with_verdict(expected, got)
