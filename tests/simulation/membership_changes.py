"""An operator who replaces machines and grows the shard, and repeats each command until it ends."""

from contextlib import suppress

from caravel.protocol.errors import ConfigurationError
from caravel.protocol.membership import MEMBER_ID_STRIDE, MemberChange, get_replica_index

RETRY_INTERVAL_S = 0.1


class Operator:
    def __init__(self, shard):
        self._shard, self._clock = shard, shard.clock

    def replace_machine(self, replica_index, is_lost, machine=None):
        """Add a member on `machine`, by default a new one. The old machine is not stopped."""
        predecessor = self._shard.membership.list_newest_members()[replica_index]
        self._add_member(predecessor.member_id + MEMBER_ID_STRIDE, is_lost, machine)

    def grow_shard(self):
        for member_id in (3, 4):
            self._add_member(member_id, False, None)

    def _add_member(self, member_id, is_predecessor_lost, machine):
        machine = machine or self._shard.add_machine(get_replica_index(member_id))
        self._clock.call_later(self._clock.random.expovariate(3), machine.start)
        self._shard.pending_indices.add(machine.replica_index)
        self._request_change(MemberChange(member_id, machine.address, is_predecessor_lost))

    def _request_change(self, change):
        if change.is_applied_in(self._shard.membership):
            self._shard.pending_indices.remove(get_replica_index(change.member_id))
            return
        for machine in self._shard.list_member_machines():
            machine.process.run_step(self._deliver_change, machine, change)
        self._clock.call_later(RETRY_INTERVAL_S, self._request_change, change)

    def _deliver_change(self, machine, change):
        with suppress(ConfigurationError):
            machine.core.request_change(change, self._clock.now)
