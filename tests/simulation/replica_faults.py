"""Injects machine, disk and network faults into a shard, within what the design tolerates."""

from tests.simulation.environment import FakeDisk


class ReplicaFaults:
    """The seed enables a subset of the faults. At most a minority has lost state at any time."""

    def __init__(self, shard, mean_intervals_s=(0.1, 0.3, 1.0)):
        self._shard, self._clock, self._random = shard, shard.clock, shard.clock.random
        self._is_running = True
        self._mean_interval_s = self._random.choice(mean_intervals_s)
        self._write_fault_rate = self._random.choice([0, 0.005, 0.02])
        self._commit_fault_rate = self._random.choice([0, 0.02, 0.1])
        self._backups = [[replica.disk.copy()] for replica in shard.replicas]
        self._replaced_machines = {}
        self._faults = [
            self._crash_process,
            self._cut_power,
            self._cut_all_power,
            self._pause_process,
            self._partition_network,
            self._heal_network,
            self._transfer_leadership,
            self._back_up_disk,
            self._wipe_disk,
            self._roll_back_disk,
            self._corrupt_disk,
            self._swap_machine,
        ]
        self._weights = [self._random.choice([0.01, 1, 1, 4]) for _ in self._faults]
        self._weights[self._faults.index(self._cut_all_power)] /= 3
        shard.on_write_start, shard.on_commit = self._handle_write_start, self._handle_commit
        self._clock.call_later(self._random.random(), self._inject_periodically)

    def stop(self):
        self._is_running = False
        self._shard.network.stop_faults()
        self._shard.slow_sync_rate = 0
        self._shard.start_replicas()

    def _inject_periodically(self):
        if self._is_running:
            self._inject_fault(
                self._random.choice(self._shard.replicas + self._shard.get_leaders())
            )
            delay = self._random.expovariate(1 / self._mean_interval_s)
            self._clock.call_later(delay, self._inject_periodically)

    def _handle_write_start(self, replica):
        if self._clock.draw_boolean(self._write_fault_rate):
            self._clock.call_later(self._shard.draw_disk_latency(), self._inject_fault, replica)

    def _handle_commit(self, leader):
        """Hit the replicas that hold a new commit, before the others have received it."""
        if self._clock.draw_boolean(self._commit_fault_rate):
            for replica in self._shard.replicas:
                if replica.core and replica.core.log.durable_index >= leader.core.log.commit_index:
                    self._clock.call_later(0, self._inject_fault, replica)

    def _inject_fault(self, replica):
        if self._is_running:
            self._random.choices(self._faults, self._weights)[0](replica)

    def _schedule_restart(self, replica):
        delay = self._random.expovariate(1 / self._random.choice([0.01, 0.1, 0.7]))
        self._clock.call_later(delay, replica.start)

    def _crash_process(self, replica):
        replica.crash()
        self._shard.counters["replica crashes"] += 1
        for peer in self._shard.replicas:
            if peer is not replica:
                self._shard.network.send(
                    replica.index, peer.index, peer.receive_disconnect, replica.index
                )
        self._schedule_restart(replica)

    def _cut_power(self, replica):
        replica.lose_power()
        self._shard.counters["power losses"] += 1
        self._schedule_restart(replica)

    def _cut_all_power(self, _):
        for replica in self._shard.replicas:
            self._cut_power(replica)

    def _pause_process(self, replica):
        replica.process.pause(self._random.uniform(0, 2))

    def _partition_network(self, replica):
        indexes = range(len(self._shard.replicas))
        isolated = {
            replica.index,
            self._random.choice([replica.index, self._random.choice(indexes)]),
        }
        self._shard.network.partition(indexes, isolated)
        self._shard.counters["partitions"] += 1
        self._clock.call_later(self._random.uniform(0.3, 4), self._heal_network, replica)

    def _heal_network(self, _):
        self._shard.network.blocked_links = set()

    def _transfer_leadership(self, replica):
        for leader in self._shard.get_leaders():
            leader.process.run_step(leader.core.transfer_leadership, replica.index, self._clock.now)

    def _back_up_disk(self, replica):
        self._backups[replica.index].append(replica.disk.copy())

    def _begin_state_loss(self, replica):
        """Stop `replica` and return True, unless its state loss would make a majority."""
        replicas = self._shard.replicas
        loss_count = sum(peer.has_lost_state or peer is replica for peer in replicas)
        if loss_count > len(replicas) // 2:
            return False
        self._random.choice([self._crash_process, self._cut_power])(replica)
        self._back_up_disk(replica)
        self._shard.counters["state losses"] += 1
        replica.has_lost_state = True
        return True

    def _wipe_disk(self, replica):
        if self._begin_state_loss(replica):
            replica.disk = FakeDisk(replica.crash_point)

    def _roll_back_disk(self, replica):
        backup = self._random.choice(self._backups[replica.index][-3:])
        if self._begin_state_loss(replica):
            replica.disk = backup.copy()

    def _corrupt_disk(self, replica):
        if not self._begin_state_loss(replica):
            return
        if self._clock.draw_boolean(0.3):
            replica.disk.snapshots.clear()
        for file in replica.disk.wal_files:
            if size := len(file.synced.rstrip(b"\0")):
                file.synced[self._random.randrange(size)] ^= 1 << self._random.randrange(8)

    def _swap_machine(self, replica):
        """Replace the machine, or bring the replaced one back with its disk and its marker."""
        if replica.index in self._replaced_machines and replica.has_lost_state:
            return
        machine = replica.disk.copy(), replica.marker.contents
        if not self._begin_state_loss(replica):
            return
        if replica.index in self._replaced_machines:
            replica.disk, replica.marker.contents = self._replaced_machines.pop(replica.index)
        else:
            self._replaced_machines[replica.index] = machine
            replica.disk, replica.marker.contents = FakeDisk(replica.crash_point), b""
