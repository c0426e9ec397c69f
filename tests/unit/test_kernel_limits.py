"""Hosts whose kernel is configured more strictly than by default."""

import errno
import os
import socket

import pytest

from caravel.executor import inputs, mappings
from caravel.executor.inputs import InputReader
from caravel.protocol.executor_messages import FileRange
from caravel.protocol.limits import GIB, MIB
from caravel.transport.congestion import configure_node_socket


class RestrictedSocket(socket.socket):
    """As without CAP_NET_ADMIN, if `tcp_allowed_congestion_control` lacks the algorithm."""

    def setsockopt(self, level, option, value):
        if (level, option) == (socket.IPPROTO_TCP, socket.TCP_CONGESTION):
            raise PermissionError(errno.EPERM, os.strerror(errno.EPERM))
        super().setsockopt(level, option, value)


@pytest.fixture
def arena_descriptor():
    descriptor = mappings.create_memfd(b"test-arena")
    os.ftruncate(descriptor, GIB)
    yield descriptor
    os.close(descriptor)


def test_sockets_connect_on_a_host_that_does_not_permit_reno():
    with socket.create_server(("127.0.0.1", 0)) as server, RestrictedSocket() as client:
        configure_node_socket(client)
        client.connect(server.getsockname())
        assert client.getpeername() == server.getsockname()


def test_strict_overcommit_maps_only_the_pages_of_an_input(arena_descriptor, tmp_path, monkeypatch):
    (path := tmp_path / "overcommit_memory").write_text("2\n")
    monkeypatch.setattr(mappings, "_OVERCOMMIT_MODE_PATH", path)
    monkeypatch.setattr(
        mappings, "_has_strict_overcommit", mappings._has_strict_overcommit.__wrapped__
    )
    os.pwrite(arena_descriptor, b"tile", 100 * MIB)
    reader = InputReader(arena_descriptor)
    assert reader.read_input(FileRange(None, 100 * MIB, MIB))[:4] == b"tile"
    assert [mapping.size for mapping in reader._task_mappings] == [2 * MIB]


def test_too_many_spilled_inputs_name_the_limit(arena_descriptor, tmp_path, monkeypatch):
    def refuse_mapping(*_):
        raise OSError(errno.ENOMEM, os.strerror(errno.ENOMEM))

    (path := tmp_path / "spilled").write_bytes(bytes(MIB))
    reader, source = InputReader(arena_descriptor), FileRange(str(path), 0, MIB)
    reader.read_input(source)
    monkeypatch.setattr(inputs, "AlignedMapping", refuse_mapping)
    with pytest.raises(OSError, match=r"mapped_input_count=1;.*reduce.*vm\.max_map_count"):
        reader.read_input(source)
