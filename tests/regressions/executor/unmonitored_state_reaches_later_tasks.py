"""VAL3: a task's changes to globals and to class attributes must reach no other task.

Each function changes one object if asked to, and returns the state that it found. The executor
misses or does not undo these changes, so a task of a later run gets the changed objects.

With --control, the only change is an append to a global list.
"""

import contextvars
import datetime
import enum

from _support import IS_CONTROL, exit_with_verdict, start_cluster

import caravel


class Band(enum.Enum):
    RED = 4


class AcquisitionTime(datetime.datetime):
    orbit = 0


class Cursor:
    __slots__ = ("done", "pending")


WARNINGS = contextvars.ContextVar("warnings", default=[])
ACQUIRED_AT = AcquisitionTime(2027, 1, 9)
CURSOR = Cursor()
CURSOR.pending = "tile"
CHANGES = []


def use_list(should_change):
    state = list(CHANGES)
    if should_change:
        CHANGES.append(None)
    return state


def use_context_variable(should_change):
    state = list(WARNINGS.get())
    if should_change:
        WARNINGS.get().append("clouds")
    return state


def use_enum_member(should_change):
    state = getattr(Band.RED, "gain", None)
    if should_change:
        Band.RED.gain = 2
    return state


def use_datetime_subclass(should_change):
    state = ACQUIRED_AT.orbit
    if should_change:
        ACQUIRED_AT.orbit = 7
    return state


def use_slots(should_change):
    state = hasattr(CURSOR, "pending")
    if should_change:
        CURSOR.done = CURSOR.pending
        del CURSOR.pending
    return state


def main():
    functions = use_context_variable, use_enum_member, use_datetime_subclass, use_slots
    leaking_names = []
    with start_cluster() as cluster, cluster.connect() as client:
        for function in [use_list] if IS_CONTROL else functions:
            states = [
                client.submit(caravel.task(function).bind(should_change)).result(timeout=60)
                for should_change in (True, False)
            ]
            if states[0] != states[1]:
                leaking_names.append(function.__name__)
    exit_with_verdict([], leaking_names)


if __name__ == "__main__":
    main()
