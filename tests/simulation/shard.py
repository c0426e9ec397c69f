"""A simulated shard, and the checker of Raft's safety properties."""

from collections import Counter, defaultdict

from caravel.protocol.membership import Role
from caravel.raft.membership import create_founding_membership
from caravel.raft.messages import Trust
from caravel.raft.replication import FlowLimits
from tests.simulation.environment import Clock, Network
from tests.simulation.replica import Replica


class RaftChecker:
    """Sees every replica after each of its steps."""

    def __init__(self, shard):
        self._shard = shard
        self.committed_entries = []
        self._commit_terms = []
        self._leaders = {}
        self._synced_replicas = defaultdict(set)  # By entry index and term.

    def record_sync(self, replica, batch):
        for index, entry in enumerate(batch.entries, batch.first_index):
            self._synced_replicas[index, entry.term].add(replica.index)

    def check_replica(self, replica):
        core, log = replica.core, replica.core.log
        if core.replication is not None:
            if core.state.term not in self._leaders:
                self._leaders[core.state.term] = core.replication
                self._check_leader_completeness(core)
            assert self._leaders[core.state.term] is core.replication, (
                "safety: two leaders in a term"
            )
        for index in range(log.applied_index + 1, log.commit_index + 1):
            if index > len(self.committed_entries):
                copy_count = len(self._synced_replicas[index, log.get_term(index)])
                assert copy_count > len(self._shard.replicas) // 2, (
                    f"safety: {index=} commits unsynced"
                )
                self.committed_entries.append(log.get_entry(index))
                self._commit_terms.append(core.state.term)
                if membership := log.get_entry(index).membership:
                    self._shard.record_membership(membership)
            expected = self.committed_entries[index - 1]
            assert log.get_entry(index) == expected, f"safety: two entries committed at {index=}"

    def _check_leader_completeness(self, core):
        for index, entry in enumerate(self.committed_entries, 1):
            if self._commit_terms[index - 1] < core.state.term:
                assert core.log.has_entry(index, entry.term), (
                    f"safety: leader lacks committed {index=}"
                )


class Shard:
    """The seed picks the replica count, the latencies, the fault rates and the flow limits.

    `machines` includes the retired ones. `replicas` is the shard map: a machine per replica index.
    """

    def __init__(self, seed, create_application):
        self.clock = Clock(seed)
        choose = self.clock.random.choice
        self.network = Network(self.clock)
        self.checker = RaftChecker(self)
        self.counters = Counter()
        self.create_application = create_application
        self.on_write_start = self.on_commit = lambda replica: None
        self.disk_latency_s = choose([0.0005, 0.005, 0.04])
        self.slow_sync_rate = choose([0, 0, 0.03])
        self.snapshot_interval = choose([3, 10, 40, 10_000])
        self.retained_bytes = choose([0, 500, 5000])
        self.flow_limits = choose([FlowLimits(), FlowLimits(1, 1), FlowLimits(200, 1000)])
        self.pending_indices = set()  # The replica indices of unfinished commands.
        self.create_replicas(choose([1, *[3] * 12, *[5] * 7]))

    def create_replicas(self, replica_count):
        self.membership = create_founding_membership(map(str, range(replica_count)))
        self.machines = []
        self.replicas = [self.add_machine(index) for index in range(replica_count)]

    def add_machine(self, replica_index):
        """Return a machine with a current cluster file. Only a founding one is initialized."""
        index = len(self.machines)
        addresses = dict(enumerate(self.membership.list_addresses()))
        is_initial_member = addresses.get(replica_index) == str(index)
        addresses[replica_index] = str(index)
        configured = [addresses.get(position, "0") for position in range(max(addresses) + 1)]
        self.machines.append(Replica(self, index, replica_index, configured, is_initial_member))
        return self.machines[-1]

    def get_machine(self, member):
        return self.machines[int(member.address)]

    def list_member_machines(self):
        return list(dict.fromkeys(map(self.get_machine, self.membership.members)))

    def record_membership(self, membership):
        """Adopt a committed `membership`."""
        for voter in self.membership.list_voters():
            if membership.find_member(voter.member_id) is None:
                self.counters[f"removals of a {voter.role.name.lower()} member"] += 1
        replica_count = membership.count_replicas()
        self.counters["added replica indices"] += replica_count - len(self.replicas)
        self.membership = membership
        self.replicas[:] = map(self.get_machine, membership.list_newest_members()[:replica_count])

    def start_replicas(self):
        for machine in self.machines:
            machine.start()

    def draw_disk_latency(self):
        is_slow = self.clock.draw_boolean(self.slow_sync_rate)
        return self.clock.random.expovariate(1 / (0.5 if is_slow else self.disk_latency_s))

    def get_leaders(self):
        """Return the replicas that consider themselves leaders, including deposed ones."""
        return [machine for machine in self.machines if machine.core and machine.is_leader]

    def is_membership_stable(self):
        roles = {member.role for member in self.membership.members}
        return not self.pending_indices and roles == {Role.VOTER}

    def has_converged(self, index):
        return self.is_membership_stable() and all(
            replica.core
            and replica.core.voter.trust is Trust.VERIFIED
            and replica.applied_index >= index
            for replica in self.replicas
        )
