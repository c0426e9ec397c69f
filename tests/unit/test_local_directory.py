import contextlib

from caravel.cluster.local_directory import prepare_local_cluster
from caravel.cluster.provisioning import remove_cluster_directory
from caravel.configuration.cluster_file import CLUSTER_FILE_NAME, save_cluster_config


def test_reopened_cluster_avoids_a_port_that_a_starting_cluster_reserved(tmp_path):
    with contextlib.ExitStack() as resources:

        def prepare_cluster(name):
            return prepare_local_cluster(tmp_path / name, 1, 1, 1, None, resources)

        for name in ("starting", "reopened"):
            resources.callback(remove_cluster_directory, tmp_path / name)
        reserved_shards = prepare_cluster("starting").shards
        config = prepare_cluster("reopened")
        config.shards = reserved_shards
        save_cluster_config(config, tmp_path / "reopened" / CLUSTER_FILE_NAME)

        assert prepare_cluster("reopened").shards != reserved_shards
