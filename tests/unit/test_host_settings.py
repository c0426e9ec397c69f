"""Nodes on machines with other host names, limits and library builds."""

import asyncio
import contextlib
import os
import resource
import socket
import sqlite3
import struct
from unittest.mock import MagicMock

import pytest

import caravel
from caravel.cluster import resources
from caravel.configuration.certificates import add_certificates
from caravel.configuration.machine_capacity import get_cpu_capacity
from caravel.protocol.errors import ConfigurationError
from caravel.store.history.run_history import RunHistory
from caravel.transport.credentials import create_node_credentials
from caravel.transport.listener import Listener
from tests.blob_shard import run_in_event_loop
from tests.unit.test_store_history import add_run


@pytest.mark.parametrize(
    ("host", "expected_host"), [("store-a", "0.0.0.0"), ("localhost", "localhost")]
)
@run_in_event_loop
async def test_machine_name_on_loopback_binds_every_interface(
    tmp_path, mocker, host, expected_host
):
    mocker.patch("socket.gethostbyname", return_value="127.0.1.1")
    server_socket = socket.create_server(("127.0.0.1", 0))
    bind_socket = mocker.patch("caravel.transport.listener.bind_socket", return_value=server_socket)
    credentials = add_certificates(create_node_credentials(), tmp_path)
    with contextlib.closing(Listener(credentials)) as listener:
        await listener.start(f"{host}:7400")
    bind_socket.assert_called_once_with(f"{expected_host}:7400", False)
    assert listener.address.startswith(f"{host}:")


def test_worker_host_skips_unresolved_and_loopback_replicas(mocker):
    route_socket = mocker.patch("socket.socket").return_value.__enter__.return_value
    unknown_name_error = socket.gaierror(socket.EAI_NONAME, "Name or service not known")
    route_socket.connect.side_effect = [unknown_name_error, None, None]
    route_socket.getsockname.side_effect = [("127.0.0.1", 1), ("192.0.2.7", 1)]
    config = MagicMock(shards=[["retired:7400", "store-b:7400", "store-c:7400"]])
    assert resources.resolve_worker_host(config, None) == "192.0.2.7"
    route_socket.connect.side_effect = unknown_name_error
    with pytest.raises(ConfigurationError, match="store-c:7400: Name or service not known"):
        resources.resolve_worker_host(config, None)


@run_in_event_loop
async def test_listen_backlog_is_the_kernel_limit(monkeypatch):
    monkeypatch.setattr(socket, "SOMAXCONN", 64)
    with contextlib.closing(Listener(create_node_credentials())) as listener:
        await listener.start("127.0.0.1:0")
        tcp_info = listener.acceptor.server_socket.getsockopt(
            socket.IPPROTO_TCP, socket.TCP_INFO, 32
        )
    (backlog,) = struct.unpack_from("I", tcp_info, 28)  # `tcpi_sacked` of a listening socket.
    with open("/proc/sys/net/core/somaxconn") as file:
        assert backlog == min(int(file.read()), 65_535)


def test_low_open_file_limit_is_refused_with_its_cause(monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (40, 40))
    with pytest.raises(ConfigurationError, match=r"open_file_limit=40 .* `ulimit -n`"):
        caravel.LocalCluster(workers=1, slots=1).close()


@pytest.mark.parametrize(
    ("membership", "files", "expected_count"),
    [
        ("0::/jobs/one", {"jobs/cpu.max": "250000 100000", "jobs/one/cpu.max": "max 100000"}, 3),
        ("3:cpu,cpuacct:/", {"cpu,cpuacct/cpu.cfs_quota_us": "50000"}, 1),
        ("3:cpu,cpuacct:/", {"cpu,cpuacct/cpu.cfs_quota_us": "-1"}, 64),
    ],
)
def test_cpu_capacity_respects_cgroup_quotas(
    tmp_path, monkeypatch, membership, files, expected_count
):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(64))
    files = {"cpu,cpuacct/cpu.cfs_period_us": "100000", **files}
    texts = {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in {"proc/self/cgroup": membership, **texts}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    assert get_cpu_capacity(tmp_path) == expected_count


def test_history_works_with_999_sqlite_parameters(tmp_path, monkeypatch):
    connect = sqlite3.connect

    def connect_with_limit(*arguments, **options):
        connection = connect(*arguments, **options)
        connection.setlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER, 999)
        return connection

    monkeypatch.setattr(sqlite3, "connect", connect_with_limit)
    monkeypatch.setattr(os, "_exit", lambda _: pytest.fail("the replica exited"))
    blob_ids = [os.urandom(23) for _ in range(2500)]
    with contextlib.closing(RunHistory(tmp_path / "history.sqlite")) as history:
        history.open(min_index=0)
        for index in range(1, 201):
            add_run(history, index, blob_ids=blob_ids if index == 1 else ())
        asyncio.run(history.sync())
        assert history.find_referenced_blobs(200, blob_ids) == set(blob_ids)
