"""Injects machine, disk and network faults into a shard, within what the design tolerates."""

from collections import defaultdict

from tests.simulation.environment import FakeDisk
from tests.simulation.membership_changes import Operator


def _is_damaged(machine):
    return machine.has_lost_state or machine.unrevoked_epoch is not None


class ReplicaFaults:
    """The seed enables a subset of the faults. At most a minority has lost state at any time."""

    def __init__(self, shard, mean_intervals_s=(0.1, 0.3, 1.0)):
        self._shard, self._clock, self._random = shard, shard.clock, shard.clock.random
        self._is_running = True
        self._mean_interval_s = self._random.choice(mean_intervals_s)
        self._write_fault_rate = self._random.choice([0, 0.005, 0.02])
        self._commit_fault_rate = self._random.choice([0, 0.02, 0.1])
        self._backups = defaultdict(list)  # By machine index.
        for replica in shard.replicas:
            self._back_up_disk(replica)
        self._operator = Operator(shard)
        self._lost_ids = set()
        self._is_growing = False
        self._max_loss_count = len(shard.replicas) // 2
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
            self._delete_files,
            self._replace_machine,
            self._replace_every_machine,
            self._replace_lost_machine,
            self._cut_off_retired_machines,
            self._grow_shard,
        ]
        self._weights = [self._random.choice([0.01, 1, 1, 4]) for _ in self._faults]
        self._weights[self._faults.index(self._cut_all_power)] /= 3
        self._weights[self._faults.index(self._grow_shard)] /= 10
        shard.on_write_start, shard.on_commit = self._handle_write_start, self._handle_commit
        self._clock.call_later(self._random.random(), self._inject_periodically)

    def stop(self):
        self._is_running = False
        self._shard.network.stop_faults()
        self._shard.slow_sync_rate = 0
        self._shard.start_replicas()

    def _inject_periodically(self):
        if self._is_running:
            shard = self._shard
            targets = shard.list_member_machines() + shard.get_leaders()
            self._inject_fault(self._random.choice([*targets, self._random.choice(shard.machines)]))
            delay = self._random.expovariate(1 / self._mean_interval_s)
            self._clock.call_later(delay, self._inject_periodically)

    def _handle_write_start(self, replica):
        if self._clock.draw_boolean(self._write_fault_rate):
            self._clock.call_later(self._shard.draw_disk_latency(), self._inject_fault, replica)

    def _handle_commit(self, leader):
        """Hit the replicas that hold a new commit, before the others have received it."""
        if self._clock.draw_boolean(self._commit_fault_rate):
            for replica in self._shard.list_member_machines():
                if replica.core and replica.core.log.durable_index >= leader.core.log.commit_index:
                    self._clock.call_later(0, self._inject_fault, replica)

    def _inject_fault(self, replica):
        if self._is_running:
            self._random.choices(self._faults, self._weights)[0](replica)

    def _schedule_restart(self, replica):
        delay = self._random.expovariate(1 / self._random.choice([0.01, 0.1, 0.7]))
        self._clock.call_later(delay, replica.start)

    def _crash_process(self, replica):
        if core := replica.core:
            for peer in map(self._shard.get_machine, core.list_peers()):
                self._shard.network.send(
                    replica.index, peer.index, peer.receive_disconnect, core.member_id
                )
        replica.crash()
        self._shard.counters["replica crashes"] += 1
        self._schedule_restart(replica)

    def _cut_power(self, replica):
        replica.lose_power()
        self._shard.counters["power losses"] += 1
        self._schedule_restart(replica)

    def _cut_all_power(self, _):
        for replica in self._shard.machines:
            self._cut_power(replica)

    def _pause_process(self, replica):
        replica.process.pause(self._random.uniform(0, 2))

    def _partition_network(self, replica):
        indexes = range(len(self._shard.machines))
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
        member_id = replica.core and replica.core.member_id
        for leader in self._shard.get_leaders():
            leader.process.run_step(leader.core.transfer_leadership, member_id, self._clock.now)

    def _back_up_disk(self, replica):
        self._backups[replica.index].append(replica.disk.copy())

    def _can_lose_state(self, replica):
        """A member and its successor count once, and a lost member counts until it is removed."""
        shard = self._shard
        if len(shard.replicas) == 5 and shard.has_converged(len(shard.checker.committed_entries)):
            self._max_loss_count = max(self._max_loss_count, self._count_tolerated_losses())
        damaged_indices = {replica.replica_index} | {
            member.replica_index
            for member in shard.membership.members
            if member.member_id in self._lost_ids or _is_damaged(shard.get_machine(member))
        }
        is_member = replica in shard.list_member_machines()
        return is_member and len(damaged_indices) <= self._max_loss_count

    def _count_tolerated_losses(self):
        """A grown shard tolerates a second loss once every member has synced the growth."""
        logs = [replica.core.log for replica in self._shard.replicas]
        return min(log.get_membership(log.durable_index).count_replicas() for log in logs) // 2

    def _stop_for_loss(self, replica):
        """Stop `replica` and return True, unless its state loss would make a majority."""
        if not self._can_lose_state(replica):
            return False
        self._random.choice([self._crash_process, self._cut_power])(replica)
        self._back_up_disk(replica)
        self._shard.counters["state losses"] += 1
        return True

    def _begin_state_loss(self, replica):
        if is_stopped := self._stop_for_loss(replica):
            replica.has_lost_state = True
        return is_stopped

    def _wipe_disk(self, replica):
        if self._begin_state_loss(replica):
            replica.disk = FakeDisk(replica.crash_point)

    def _roll_back_disk(self, replica):
        # A machine that was retired with a damaged disk remains a loss in its last membership,
        # to which a backup would add a second one.
        members, backups = self._shard.list_member_machines(), self._backups[replica.index][-3:]
        if not backups or any(
            _is_damaged(machine) and not machine.is_destroyed and machine not in members
            for machine in self._shard.machines
        ):
            return
        backup = self._random.choice(backups)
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
        """Put an empty machine at the same address, or the earlier one with its disk and marker."""
        if replica.index in self._replaced_machines and _is_damaged(replica):
            return
        machine = replica.disk.copy(), replica.marker.contents
        if not self._begin_state_loss(replica):
            return
        if replica.index in self._replaced_machines:
            replica.disk, replica.marker.contents = self._replaced_machines.pop(replica.index)
        else:
            self._replaced_machines[replica.index] = machine
            replica.disk, replica.marker.contents = FakeDisk(replica.crash_point), b""

    def _delete_files(self, replica):
        """Delete any subset of the WAL files, the snapshots with their history, and the blobs."""
        if not self._stop_for_loss(replica):
            return
        disk, empty_disk = replica.disk, FakeDisk(replica.crash_point)
        replica.unrevoked_epoch = max(disk.swept_epoch, replica.unrevoked_epoch or 0)
        self._shard.counters["partial losses"] += 1
        choose = self._random.choice
        disk.wal_files = list(map(choose, zip(disk.wal_files, empty_disk.wal_files, strict=True)))
        disk.snapshots = choose([disk.snapshots, {}])
        disk.blob_ids = choose([disk.blob_ids, set(), set(sorted(disk.blob_ids)[::2])])

    def _replace_machine(self, replica):
        """The old machine keeps running, or boots at any point of the replacement."""
        if self._can_replace(replica):
            self._operator.replace_machine(replica.replica_index, is_lost=False)
            if self._clock.draw_boolean(0.7):
                self._random.choice([replica.crash, replica.lose_power])()
                self._clock.call_later(self._random.uniform(0, 3), replica.start)

    def _replace_every_machine(self, replica, replica_index=0):
        """Each replacement waits for the one before it. Then the retired machines boot."""
        shard = self._shard
        if not self._is_running:
            return
        if shard.has_converged(0) and not any(map(_is_damaged, shard.replicas)):
            if replica_index == len(shard.replicas):
                shard.counters["replacements of every machine"] += 1
                self._cut_off_retired_machines(replica)
                return
            self._replace_machine(shard.replicas[replica_index])
            replica_index += 1
        self._clock.call_later(0.05, self._replace_every_machine, replica, replica_index)

    def _replace_lost_machine(self, replica):
        """The machine never returns, returns nevertheless, or hosts its own successor."""
        if not (self._can_replace(replica) and self._can_lose_state(replica)):
            return
        members = self._shard.membership.list_members(replica.replica_index)
        self._lost_ids.update(member.member_id for member in members)
        self._random.choice([self._cut_power, self._cut_all_power])(replica)
        replica.is_destroyed = self._clock.draw_boolean(0.5)
        is_reused = not replica.is_destroyed and self._clock.draw_boolean(0.3)
        self._operator.replace_machine(replica.replica_index, True, replica if is_reused else None)

    def _can_replace(self, replica):
        shard = self._shard
        return (
            len(shard.replicas) > 1
            and replica in shard.replicas
            and replica.replica_index not in shard.pending_indices
        )

    def _cut_off_retired_machines(self, replica):
        """Boot the retired machines in a partition of their own, with or without `replica`."""
        shard = self._shard
        isolated = [machine for machine in shard.machines if machine not in shard.replicas]
        for machine in isolated:
            machine.start()
        isolated += self._random.choice([[], [replica]])
        shard.network.partition(range(len(shard.machines)), {item.index for item in isolated})
        self._clock.call_later(self._random.uniform(0.3, 4), self._heal_network, replica)

    def _grow_shard(self, _):
        if len(self._shard.replicas) == 3 and not self._is_growing:
            self._is_growing = True
            self._operator.grow_shard()
