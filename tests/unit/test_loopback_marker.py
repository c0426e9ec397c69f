import pytest

from caravel.cluster.provisioning import create_cluster
from caravel.protocol.errors import ConfigurationError
from caravel.store.loopback_marker import LOOPBACK_MARKER_NAME, check_loopback_marker


def test_cluster_that_has_never_started_cannot_leave_loopback_without_tls(tmp_path):
    config = create_cluster(tmp_path, [["127.0.0.1:7000"]], use_tls=False)
    directory, config.shards = tmp_path / "store-0-0", [["[::1]:7001"]]
    check_loopback_marker(config, directory)
    config.shards = [["store-a:7000"]]
    with pytest.raises(ConfigurationError, match="turn on encryption"):
        check_loopback_marker(config, directory)
    (directory / LOOPBACK_MARKER_NAME).unlink()
    check_loopback_marker(config, directory)


def test_cluster_that_was_created_on_a_network_without_tls_can_move(tmp_path):
    config = create_cluster(tmp_path, [["store-a:7000"]], use_tls=False)
    config.shards = [["store-b:7000"]]
    check_loopback_marker(config, tmp_path / "store-0-0")
    assert not (tmp_path / "store-0-0" / LOOPBACK_MARKER_NAME).exists()
