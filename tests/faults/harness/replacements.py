"""Replacements whose retired machines boot again."""

import contextlib
import os
import shutil
from pathlib import Path
from unittest.mock import patch

from caravel.cluster.launcher import Launcher
from caravel.cluster.launcher_messages import StoreSpec
from caravel.configuration.cluster_file import CLUSTER_FILE_NAME, save_cluster_config
from tests.faults.harness.patches import build_patch_environment


def use_separate_marker_directory():
    """The nodes have their own /dev/shm, as on another machine."""
    return patch("caravel.raft.directory.MARKER_DIRECTORY", Path(os.environ["FAULT_DIRECTORY"]))


class RetiredMachine:
    """The directory and the cluster file of the stopped replica `name`, which then starts empty."""

    def __init__(self, cluster, name):
        self._cluster, self._host, self.config = cluster, cluster.hosts[name], cluster.load_config()
        spec = cluster.specs[name]
        self.address = self.config.shards[spec.shard_index][spec.replica_index]
        self.directory = cluster.data_directory / f"retired-{self.address}"
        self.directory.mkdir()
        self.cluster_file = self.directory / CLUSTER_FILE_NAME
        save_cluster_config(self.config, self.cluster_file)
        path = cluster.get_directory(name).rename(self.directory / name)
        self._spec = StoreSpec(name, str(path), spec.shard_index, spec.replica_index)
        cluster.remove_marker(name)

    @contextlib.contextmanager
    def keep_running(self):
        with self._cluster.enter_host(self._host):
            launcher = Launcher(self.directory, environment=self._build_environment())
        try:
            assert launcher.wait_until_ready(launcher.start_nodes([self._spec], self.config), 60)
            yield
        finally:
            launcher.stop()

    def _build_environment(self):
        environment = build_patch_environment(self.directory, [use_separate_marker_directory])
        environment["FAULT_PATCHES"] += " " + self._cluster.environment.get("FAULT_PATCHES", "")
        return environment


def retire_replica(cluster, name):
    """Stop `name` and run `caravel shard replace`. The caller starts the successor."""
    spec = cluster.specs[name]
    cluster.stop_nodes([name])
    machine = RetiredMachine(cluster, name)
    options = ("--shard", spec.shard_index, "--replica", spec.replica_index)
    cluster.run_command("shard", "replace", cluster.reserve_address(cluster.hosts[name]), *options)
    return machine


def replace_returning_machine(cluster, generator):
    """The retired machine boots before, while or after its successor catches up."""
    name = generator.choice(cluster.list_replicas())
    machine = retire_replica(cluster, name)
    steps = [lambda: cluster.start_nodes([name]), cluster.wait_until_recovered]
    boot_index = generator.randrange(len(steps) + 1)
    for run_step in steps[:boot_index]:
        run_step()
    with machine.keep_running():
        generator.wait_during_fault()
        for run_step in steps[boot_index:]:
            run_step()
    shutil.rmtree(machine.directory)


def replace_machine_after_power_loss(cluster, generator):
    """Every replica of a shard reboots, and one of them never returns."""
    name = generator.choice(cluster.list_replicas())
    names = cluster.list_replicas(cluster.specs[name].shard_index)
    cluster.stop_nodes(names)
    for rebooted_name in names:
        cluster.remove_marker(rebooted_name)
    cluster.start_nodes(set(names) - {name})
    cluster.wait_until_ready(set(names) - {name})
    shutil.rmtree(retire_replica(cluster, name).directory)
    cluster.start_nodes([name])
