"""A cluster directory whose path SQLite cannot open is refused before anything is created."""

import pytest

from caravel.cluster.directory_lock import DirectoryLock
from caravel.cluster.provisioning import create_cluster
from caravel.protocol.errors import ConfigurationError


@pytest.mark.parametrize("component_count", [4, 50])
def test_long_directory_path_is_refused(tmp_path, component_count):
    directory = tmp_path.joinpath(*["é" * 50] * component_count)
    with pytest.raises(ConfigurationError, match="max_path_size=400"):
        DirectoryLock(directory)
    with pytest.raises(ConfigurationError, match="max_path_size=400"):
        create_cluster(directory, [["127.0.0.1:7000"]], use_tls=False)
    assert not list(tmp_path.iterdir())
