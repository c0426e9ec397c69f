# shared-cluster: 2
"""An enum with its own `__new__` gets other member data in a task, or cannot load (VAL1).

With --control the enums have the same strings and numbers, and no `__new__`.
"""

import enum

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90

if IS_CONTROL:

    class Band(str, enum.Enum):
        RED = "red"

    class Stage(enum.Enum):
        LOAD = 1

else:

    class Band(str, enum.Enum):
        def __new__(cls, label, number):
            member = str.__new__(cls, label)
            member._value_ = number
            return member

        RED = "red", 4

    class NumberedEnum(enum.Enum):
        def __new__(cls):
            member = object.__new__(cls)
            member._value_ = len(cls.__members__) + 1
            return member

    class Stage(NumberedEnum):
        LOAD = ()


@caravel.task
def get_file_name():
    return Band.RED + ".tif", Band.RED == "red"


@caravel.task
def get_stage_number():
    return Stage.LOAD.value


if __name__ == "__main__":
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = [
            describe_outcome(lambda: client.submit(function.bind()).result(TIMEOUT_S))
            for function in (get_file_name, get_stage_number)
        ]
    exit_with_verdict([get_file_name(), get_stage_number()], got)
