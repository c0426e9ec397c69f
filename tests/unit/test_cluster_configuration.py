import base64
import os
import stat
from pathlib import Path

import click
import pytest
import rich.pretty

from caravel.cli.node_options import parse_byte_size
from caravel.cluster.resources import (
    resolve_worker_host,
    resolve_worker_resources,
)
from caravel.cluster.supervisor import compute_restart_delay
from caravel.configuration.certificates import add_certificates
from caravel.configuration.cluster_file import (
    ClusterConfig,
    load_cluster_config,
    load_object_storage_config,
    save_cluster_config,
)
from caravel.configuration.machine_capacity import get_memory_capacity
from caravel.protocol.errors import CaravelError, ConfigurationError
from caravel.transport.credentials import create_node_credentials, issue_credentials
from caravel.transport.tls import verify_node_certificate


@pytest.fixture
def config():
    return ClusterConfig("test", [["127.0.0.1:7001", "[::1]:7002"]], create_node_credentials())


@pytest.fixture
def cluster_file(config, tmp_path):
    save_cluster_config(config, tmp_path / "cluster.toml")
    return tmp_path / "cluster.toml"


def test_cluster_file_is_private_and_survives_bom_and_crlf(config, cluster_file):
    assert stat.S_IMODE(cluster_file.stat().st_mode) == 0o600
    assert load_cluster_config(cluster_file) == config
    cluster_file.write_text(cluster_file.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert load_cluster_config(cluster_file) == config


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        (b"shards", b"shrads", "unknown field `shrads`"),
        (b"shards =", b"shards", "line 3"),
        (b":7001", b"", "address='127.0.0.1' is not HOST:PORT"),
        (b":7001", b":70001", "port from 0 to 65535"),
        (b"127.0.0.1", b" 127.0.0.1", "is not HOST:PORT"),
        (b"127.0.0.1", b"tcp://127.0.0.1", "is not HOST:PORT"),
        (b"127.0.0.1", b"127.0.0..1", "is not HOST:PORT"),
        (b"[::1]:7002", b"127.0.0.1:7001", "its own fixed port"),
        (b"format_version = 1", b"format_version = 2", "format_version=2 .* format_version=1"),
        (b"format_version = 1", b"", "format_version = 1` is missing"),
        (b'secret = "', b'secret = "AAAA', "32 bytes"),
        (b'"test"', b'"../test"', "cluster_id"),
        (b'"node"', b'"root"', "role"),
        (b'"test"', b'"\xff"', "not UTF-8"),
    ],
)
def test_broken_cluster_file_names_the_cause(cluster_file, old, new, expected):
    cluster_file.write_bytes(cluster_file.read_bytes().replace(old, new))
    with pytest.raises(CaravelError, match=expected):
        load_cluster_config(cluster_file)


def test_variable_takes_precedence_over_the_default_path(config, cluster_file, monkeypatch):
    monkeypatch.chdir(cluster_file.parent)
    monkeypatch.delenv("CARAVEL_CLUSTER", raising=False)
    with pytest.raises(ConfigurationError, match=r"\.caravel/cluster.toml.*caravel up"):
        load_cluster_config(None)
    monkeypatch.setenv("CARAVEL_CLUSTER", str(cluster_file))
    assert load_cluster_config(None) == config


def test_certificate_path_follows_a_moved_directory(config, tmp_path):
    (directory := tmp_path / "first").mkdir()
    config.credentials = add_certificates(config.credentials, directory)
    save_cluster_config(config, directory / "cluster.toml")
    moved = directory.rename(tmp_path / "second")
    credentials = load_cluster_config(moved / "cluster.toml").credentials
    assert credentials.certificate_file == str(moved / "node.pem")
    assert stat.S_IMODE((moved / "node.pem").stat().st_mode) == 0o600
    assert issue_credentials(credentials, "ada").certificate_file is None


def test_saving_keeps_the_owner_and_a_symbolic_link(config, cluster_file):
    owner_id = os.getuid() or 1234  # Only root can edit the file of another account.
    os.chown(cluster_file, owner_id, -1)
    (link := cluster_file.with_name("link.toml")).symlink_to(cluster_file)
    config.cluster_id = "changed"
    save_cluster_config(config, link)
    assert load_cluster_config(cluster_file) == config
    assert cluster_file.stat().st_uid == owner_id


def test_object_storage_file_expands_the_home_directory_and_needs_a_bucket_name(tmp_path):
    def load_with_bucket(bucket):
        (tmp_path / "storage.toml").write_text(f'bucket = "{bucket}"\ncredentials_file = "~/key"')
        return load_object_storage_config(tmp_path / "storage.toml")

    assert load_with_bucket("maps").credentials_file == os.path.expanduser("~/key")
    for bucket in ("", "s3://maps"):
        with pytest.raises(ConfigurationError, match="must be a bucket name"):
            load_with_bucket(bucket)


def test_representations_omit_the_secret(config):
    secret = config.credentials.secret
    for text in (repr(config), str(config), rich.pretty.pretty_repr(config)):
        assert repr(secret) not in text
        assert base64.b64encode(secret).decode() not in text


@pytest.mark.parametrize("name", ["", "a\nb", "a\0", "é" * 33])
def test_invalid_user_name_is_refused(config, name):
    with pytest.raises(ConfigurationError, match="user name"):
        issue_credentials(config.credentials, name)


@pytest.mark.parametrize(
    ("membership", "limit_file"),
    [
        ("0::/jobs/one", "jobs/memory.max"),
        ("4:memory:/jobs/one", "memory/jobs/one/memory.limit_in_bytes"),
    ],
)
def test_memory_capacity_respects_cgroup_limits(tmp_path, membership, limit_file):
    for name, text in [
        ("proc/self/cgroup", membership),
        ("sys/fs/cgroup/jobs/one/memory.max", "max\n"),
        (f"sys/fs/cgroup/{limit_file}", "123456789\n"),
    ]:
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert get_memory_capacity(tmp_path) == 123456789


@pytest.mark.parametrize("arguments", [(-1, 1, None), (1, 0, None), (1, 1, "4GB"), (1, 1, 4)])
def test_invalid_worker_resources_are_refused(arguments):
    with pytest.raises(ConfigurationError, match="must be an integer"):
        resolve_worker_resources(*arguments)


def test_loopback_cluster_keeps_workers_on_loopback(config):
    assert resolve_worker_host(config, "127.0.0.2") == "127.0.0.2"
    with pytest.raises(ConfigurationError, match="no TLS"):
        resolve_worker_host(config, "worker.invalid")


def test_byte_sizes():
    sizes = [parse_byte_size(text) for text in ("1000", "2 MB", "1.5GiB", "4g")]
    assert sizes == [1000, 2_000_000, 3 << 29, 4_000_000_000]
    with pytest.raises(click.BadParameter):
        parse_byte_size("1,5GB")


def test_restart_delay_doubles_to_a_bound_and_resets():
    delays = [0.0]
    for _ in range(9):
        delays.append(compute_restart_delay(delays[-1], uptime_s=0.1))
    assert delays[1:] == [0.1, 0.2, 0.4, 0.8, 1.6, 3.2, 6.4, 10.0, 10.0]
    assert compute_restart_delay(10.0, uptime_s=60.0) == 0.1


def test_certificate_of_another_authority_is_refused(tmp_path):
    old_credentials = add_certificates(create_node_credentials(), tmp_path)
    verify_node_certificate(old_credentials)
    verify_node_certificate(add_certificates(old_credentials, tmp_path))
    with pytest.raises(ConfigurationError, match="does not match ca_certificate"):
        verify_node_certificate(old_credentials)


def test_file_that_was_truncated_during_a_read_is_read_again(config, tmp_path, monkeypatch):
    save_cluster_config(config, path := tmp_path / "cluster.toml")
    texts = iter(["", *[path.read_text()] * 2])
    monkeypatch.setattr(Path, "read_text", lambda *arguments, **options: next(texts))
    assert load_cluster_config(path) == config
