"""A `with` statement counts as a lock unless its context manager is known to be none."""

import contextlib
import io
import threading

import pytest

from caravel.serialization.lock_search import may_take_lock


def define_class(items):
    namespace = {"__name__": "__main__", "contextlib": contextlib, "io": io, "threading": threading}
    source = f"class Catalog:\n def __getstate__(self, path=None):\n  with {items}: return {{}}"
    exec(source, namespace)
    return namespace["Catalog"]


@pytest.mark.parametrize(
    "items",
    [
        "self.registry.lock",
        "LOCK",
        "get_lock()",
        "self.lock.read()",
        "threading.Lock()",
        "contextlib.ExitStack()",
        "open(path), self.registry.lock",
        "open(path).lock",
        "lock_file(open(path))",
        "io.BytesIO().lock()",
        "(self.lock if path else io.BytesIO())",
        "(self.lock or io.BytesIO())",
    ],
)
def test_unknown_context_manager_may_be_a_lock(items):
    assert may_take_lock(define_class(items))


@pytest.mark.parametrize(
    "items", ["open(path) as file", "path.open('w')", "io.BytesIO(), contextlib.suppress(OSError)"]
)
def test_known_context_manager_is_no_lock(items):
    assert not may_take_lock(define_class(items))
