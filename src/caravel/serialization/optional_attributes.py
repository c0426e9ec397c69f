"""Tests whether an attribute that an object's own pickle omits can be sent with it."""

import contextlib
import contextvars
import io
import sys
import types
from collections.abc import Iterator

import cloudpickle

# By `id`. Each entry holds its object, so that the `id` is not reused.
_results = contextvars.ContextVar[dict[int, tuple[bool, object]]]("results")


class _TrialPickler(cloudpickle.Pickler):  # type: ignore[misc]
    def reducer_override(self, value: object) -> object:
        if type(value) is io.TextIOWrapper and value not in (sys.stdout, sys.stderr):
            raise TypeError("cloudpickle copies the text of a file, which `CodePickler` refuses")
        return super().reducer_override(value)


@contextlib.contextmanager
def cache_pickle_results() -> Iterator[None]:
    """Enclose one `dump`, in which many objects may share a large attribute."""
    token = _results.set(_results.get({}))
    try:
        yield
    finally:
        _results.reset(token)


def is_picklable(value: object) -> bool:
    results = _results.get({})
    if id(value) not in results:
        try:
            _TrialPickler(types.SimpleNamespace(write=lambda _: None)).dump(value)
        except Exception:
            results[id(value)] = False, value
        else:
            results[id(value)] = True, value
    return results[id(value)][0]
