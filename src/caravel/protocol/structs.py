"""Base classes of everything that is encoded for the wire or the disk."""

import msgspec


class Record(msgspec.Struct, array_like=True, gc=False):
    """Encoded by position: a new field goes last and has a default."""


class FrozenRecord(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """A hashable record."""


class Message(Record, tag=True):
    """A record tagged with its class name, so that it can be a member of a union."""


def convert_to_exact_str(text: str) -> str:
    """Return the value of a subclass of `str`, such as `numpy.str_`, which msgspec refuses."""
    return str.__str__(text)
