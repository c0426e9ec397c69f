"""Faults within the tolerated bounds. Each function injects one and undoes it."""

import contextlib
import math
import os
import random
import shutil
import signal
import time

from tests.faults.harness.network import CLIENT_HOST
from tests.faults.harness.replacements import (
    replace_machine_after_power_loss,
    replace_returning_machine,
)

# Below and above the timeout of each failure detector.
_DURATIONS_S = (0.05, 0.3, 0.3, 1.0, 1.0, 3.5, 6.0)
_STALL_COUNT = 3
_FILE_PATTERNS = ("wal.0", "wal.1", "snapshots", "history.sqlite*", "blobs")


class FaultGenerator(random.Random):
    """Draws the nodes of each fault, which lasts until `wait_during_fault` returns."""

    def wait_during_fault(self):
        time.sleep(self.choice(_DURATIONS_S))


def create_fixed_generator(duration_s, before_recovery=lambda: None):
    """Return a generator whose faults last for `duration_s` and a call of `before_recovery`."""

    def wait_during_fault():
        time.sleep(duration_s)
        before_recovery()

    generator = FaultGenerator(0)
    generator.wait_during_fault = wait_during_fault
    return generator


def kill_worker(cluster, generator):
    _kill_nodes(cluster, generator, [generator.choice(cluster.list_workers())])


def kill_tenth_of_workers(cluster, generator):
    names = cluster.list_workers()
    _kill_nodes(cluster, generator, generator.sample(names, math.ceil(len(names) / 10)))


def kill_half_of_workers(cluster, generator):
    _kill_nodes(cluster, generator, _choose_half(cluster.list_workers(), generator))


def kill_all_workers(cluster, generator):
    _kill_nodes(cluster, generator, cluster.list_workers())


def pause_worker(cluster, generator):
    _pause_nodes(cluster, generator, [generator.choice(cluster.list_workers())])


def pause_half_of_workers(cluster, generator):
    _pause_nodes(cluster, generator, _choose_half(cluster.list_workers(), generator))


def drain_worker(cluster, generator):
    """The machine stops at the end of its notice, whether the drain has finished or not."""
    names = [generator.choice(cluster.list_workers())]
    cluster.signal_nodes(names, signal.SIGTERM)
    generator.wait_during_fault()
    cluster.stop_nodes(names)
    cluster.start_nodes(names)


def kill_leader(cluster, generator):
    _kill_nodes(cluster, generator, [_choose_leader(cluster, generator)])


def pause_leader(cluster, generator):
    _pause_nodes(cluster, generator, [_choose_leader(cluster, generator)])


def kill_minority(cluster, generator):
    _kill_nodes(cluster, generator, _choose_minority(cluster, generator))


def pause_minority(cluster, generator):
    _pause_nodes(cluster, generator, _choose_minority(cluster, generator))


def kill_majority(cluster, generator):
    names = cluster.list_replicas(_choose_shard(cluster, generator))
    _kill_nodes(cluster, generator, generator.sample(names, len(names) // 2 + 1))


def kill_all_nodes(cluster, generator):
    _kill_nodes(cluster, generator, cluster.list_replicas() + cluster.list_workers())


def stall_all_nodes(cluster, generator):
    """Pause every node several times in a row, as a stalling machine does."""
    for _ in range(_STALL_COUNT):
        _stall_nodes(cluster, generator, list(cluster.specs))


def stall_all_leaders(cluster, generator):
    """Pause the leader of every shard, then their successors while those take over."""
    for _ in range(_STALL_COUNT):
        shard_count = len(cluster.load_config().shards)
        _stall_nodes(cluster, generator, list(map(cluster.find_leader, range(shard_count))))


def stall_half_of_nodes(cluster, generator):
    for _ in range(_STALL_COUNT):
        _stall_nodes(cluster, generator, _choose_half(list(cluster.specs), generator))


def reboot_minority(cluster, generator):
    _kill_nodes(cluster, generator, _choose_minority(cluster, generator), cluster.remove_marker)


def reboot_all_replicas(cluster, generator):
    _kill_nodes(cluster, generator, cluster.list_replicas(), cluster.remove_marker)


def erase_disks(cluster, generator):
    names = _choose_minority(cluster, generator)
    _kill_nodes(cluster, generator, names, lambda name: shutil.rmtree(cluster.get_directory(name)))


def delete_files(cluster, generator):
    """Delete any subset of the WAL files, the snapshots, the history and the blobs."""

    def delete_subset(name):
        for pattern in generator.sample(_FILE_PATTERNS, generator.randint(1, len(_FILE_PATTERNS))):
            for path in cluster.get_directory(name).glob(pattern):
                (shutil.rmtree if path.is_dir() else os.unlink)(path)

    _kill_nodes(cluster, generator, _choose_minority(cluster, generator), delete_subset)


def roll_back_disks(cluster, generator):
    def save_backup(name):
        shutil.copytree(cluster.get_directory(name), cluster.data_directory / f"backup-{name}")

    def restore_backup(name):
        shutil.rmtree(cluster.get_directory(name))
        (cluster.data_directory / f"backup-{name}").rename(cluster.get_directory(name))

    names = _choose_minority(cluster, generator)
    _kill_nodes(cluster, generator, names, save_backup)
    cluster.wait_until_recovered()
    time.sleep(0.5)
    _kill_nodes(cluster, generator, names, restore_backup)


def corrupt_disks(cluster, generator):
    def corrupt_directory(name):
        directory = cluster.get_directory(name)
        # The choice is by top-level entry, or else nearly every damaged file would be a blob.
        for entry in generator.sample(sorted(directory.iterdir()), 2):
            paths = [path for path in [entry, *sorted(entry.rglob("*"))] if path.is_file()]
            for path in generator.sample(paths, min(len(paths), 20)):
                corrupt_file(path, generator)

    _kill_nodes(cluster, generator, _choose_minority(cluster, generator), corrupt_directory)


def corrupt_file(path, generator, range_count=16):
    """Overwrite `range_count` ranges of 64 bytes."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as damaged_file:
        size = damaged_file.seek(0, 2)
        for offset in generator.sample(range(size), min(size, range_count)):
            damaged_file.seek(offset)
            damaged_file.write(generator.randbytes(min(64, size - offset)))


def isolate_leader(cluster, generator):
    hosts = [cluster.hosts[_choose_leader(cluster, generator)]]
    _partition_hosts(cluster, generator, hosts, _list_other_hosts(cluster, hosts))


def isolate_minority(cluster, generator):
    """A minority of the replicas and half of the workers form a side. Clients reach both sides."""
    hosts = [cluster.hosts[name] for name in _choose_minority(cluster, generator)]
    hosts.append(generator.choice(cluster.worker_hosts))
    _partition_hosts(cluster, generator, hosts, _list_other_hosts(cluster, [*hosts, CLIENT_HOST]))


def separate_leader_from_followers(cluster, generator):
    host = cluster.hosts[_choose_leader(cluster, generator)]
    _partition_hosts(cluster, generator, [host], set(cluster.store_hosts) - {host})


def drop_packets_from_leader(cluster, generator):
    hosts = [cluster.hosts[_choose_leader(cluster, generator)]]
    _partition_hosts(cluster, generator, hosts, _list_other_hosts(cluster, hosts), is_one_way=True)


def drop_packets_to_leader(cluster, generator):
    hosts = [cluster.hosts[_choose_leader(cluster, generator)]]
    _partition_hosts(cluster, generator, _list_other_hosts(cluster, hosts), hosts, is_one_way=True)


def separate_workers_from_workers(cluster, generator):
    _partition_hosts(cluster, generator, cluster.worker_hosts[:1], cluster.worker_hosts[1:])


def drop_packets_between_workers_one_way(cluster, generator):
    sender, *receivers = cluster.worker_hosts
    _partition_hosts(cluster, generator, [sender], receivers, is_one_way=True)


def separate_workers_from_store(cluster, generator):
    hosts = [generator.choice(cluster.worker_hosts)]
    _partition_hosts(cluster, generator, hosts, cluster.store_hosts)


@contextlib.contextmanager
def keep_paused(cluster, names):
    cluster.signal_nodes(names, signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.signal_nodes(names, signal.SIGCONT)


def _kill_nodes(cluster, generator, names, modify_stopped_node=None):
    cluster.stop_nodes(names)
    for name in names if modify_stopped_node else []:
        modify_stopped_node(name)
    generator.wait_during_fault()
    cluster.start_nodes(names)


def _pause_nodes(cluster, generator, names):
    with keep_paused(cluster, names):
        generator.wait_during_fault()


def _stall_nodes(cluster, generator, names):
    with keep_paused(cluster, generator.sample(names, len(names))):
        time.sleep(generator.uniform(0.5, 4.0))
    time.sleep(generator.uniform(0.05, 1.0))


def _partition_hosts(cluster, generator, sources, destinations, is_one_way=False):
    with cluster.network.partition_hosts(sources, destinations, is_one_way):
        generator.wait_during_fault()


def _list_other_hosts(cluster, hosts):
    return sorted({*cluster.store_hosts, *cluster.worker_hosts, CLIENT_HOST} - set(hosts))


def _choose_half(names, generator):
    return generator.sample(names, len(names) // 2)


def _choose_shard(cluster, generator):
    return cluster.specs[generator.choice(cluster.list_replicas())].shard_index


def _choose_leader(cluster, generator):
    return cluster.find_leader(_choose_shard(cluster, generator))


def _choose_minority(cluster, generator):
    return _choose_half(cluster.list_replicas(_choose_shard(cluster, generator)), generator)


WORKER_FAULT_WEIGHTS = {
    kill_worker: 10,
    pause_worker: 6,
    kill_half_of_workers: 2,
    pause_half_of_workers: 2,
    kill_all_workers: 0.5,
}
# Only one of these may be active at a time, until `FaultCluster.wait_until_recovered` returns.
STORE_FAULT_WEIGHTS = {
    kill_leader: 4,
    pause_leader: 4,
    kill_minority: 2,
    pause_minority: 2,
    kill_majority: 1,
    kill_all_nodes: 0.5,
    reboot_minority: 2,
    reboot_all_replicas: 1,
    erase_disks: 1,
    roll_back_disks: 1,
    corrupt_disks: 2,
    delete_files: 2,
    replace_returning_machine: 1.5,
    replace_machine_after_power_loss: 0.5,
}
NETWORK_FAULT_WEIGHTS = {
    isolate_leader: 1,
    isolate_minority: 1,
    separate_leader_from_followers: 1,
    drop_packets_from_leader: 1,
    drop_packets_to_leader: 1,
    separate_workers_from_workers: 2,
    drop_packets_between_workers_one_way: 1,
    separate_workers_from_store: 1,
}
