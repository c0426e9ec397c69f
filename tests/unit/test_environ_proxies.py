"""A proxy that reaches `os.environ` is pickled without the variables."""

import os
from collections import ChainMap
from types import MappingProxyType

import pytest

from caravel.serialization.arguments.snapshots import snapshot_argument


@pytest.mark.parametrize("wrap_mapping", [lambda x: x, MappingProxyType, lambda x: ChainMap({}, x)])
def test_proxy_of_environ_omits_its_variables(monkeypatch, wrap_mapping):
    monkeypatch.setenv("TILE_PASSWORD", "password-value")
    snapshot = snapshot_argument(MappingProxyType(wrap_mapping(os.environ)))
    assert snapshot.error is None
    assert not snapshot.parts
    assert b"password-value" not in snapshot.data
