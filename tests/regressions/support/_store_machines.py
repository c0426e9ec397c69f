"""Store machines with their own directory, cluster file and /dev/shm. It needs root."""

import contextlib
import shutil
import signal

import psutil
from _deployment import read_config


class Machine:
    def __init__(self, cluster, shard_index, replica_index, is_founder=False):
        self.cluster, self.shard_index, self.replica_index = cluster, shard_index, replica_index
        self.name = f"store-machine-{len(list(cluster.root.glob('store-machine-*/')))}"
        self.directory = cluster.root / self.name
        self.shm_directory = self.directory / "shm"
        self.shm_directory.mkdir(parents=True)
        self.cluster_file = self.directory / "cluster.toml"
        self.replica_directory = self.directory / f"store-{shard_index}-{replica_index}"
        self.copy_cluster_file()
        if is_founder:
            (cluster.directory / self.replica_directory.name).rename(self.replica_directory)

    @property
    def address(self):
        return read_config(self.cluster_file)["shards"][self.shard_index][self.replica_index]

    @property
    def is_running(self):
        return self.name in self.cluster.processes

    def copy_cluster_file(self):
        shutil.copy(self.cluster.cluster_file, self.cluster_file)
        if (certificate_file := self.cluster.directory / "node.pem").exists():
            shutil.copy(certificate_file, self.directory)

    def _build_command(self, *arguments):
        script = 'mount --bind "$0" /dev/shm && exec "$@"'
        options = ["--shard", self.shard_index, "--replica", self.replica_index]
        command = ["unshare", "--mount", "sh", "-c", script, self.shm_directory]
        command += [self.cluster.python, "-m", "caravel", *arguments, *options]
        return list(map(str, [*command, "--cluster", self.cluster_file]))

    def start_replica(self):
        self.cluster.start_program(self.name, self._build_command("store"))

    def stop_replica(self, signal_number=signal.SIGTERM):
        if self.is_running:
            children = []
            if (process := self.cluster.processes[self.name]).poll() is None:
                children = psutil.Process(process.pid).children(recursive=True)
            if signal_number == signal.SIGKILL:
                process.kill()
                for child in children:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        child.kill()
            self.cluster.stop_process(self.name, signal_number)
            while any(map(_is_alive, children)):
                psutil.wait_procs(children, 0.05)

    def force_verification(self):
        command = self._build_command("shard", "force-verify", "--accept-data-loss")
        assert self.cluster.start_program("force-verify", command).wait() == 0

    def remove_marker(self):
        """Have the effect of a reboot."""
        for path in self.shm_directory.iterdir():
            path.unlink()

    def erase_disk(self):
        shutil.rmtree(self.replica_directory, ignore_errors=True)


def _is_alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def start_machines(cluster, replica_counts, *options):
    """Create a cluster, and return its machines by shard and replica index."""
    cluster.initialize_cluster(list(map(cluster.allocate_addresses, replica_counts)), *options)
    shards = [
        [Machine(cluster, shard_index, index, is_founder=True) for index in range(count)]
        for shard_index, count in enumerate(replica_counts)
    ]
    for machines in shards:
        for machine in machines:
            machine.start_replica()
    cluster.wait_until_healthy()
    return shards


def replace_machine(cluster, machines, replica_index, *options):
    """Follow docs/deployment.md, "Replacing a machine". Return the retired machine."""
    retired = machines[replica_index]
    retired.stop_replica()
    (address,) = cluster.allocate_addresses(1)
    indices = ["--shard", retired.shard_index, "--replica", replica_index]
    cluster.run_command("shard", "replace", *indices, address, *options)
    machines[replica_index] = Machine(cluster, retired.shard_index, replica_index)
    for machine in machines:
        machine.copy_cluster_file()
    machines[replica_index].start_replica()
    return retired
