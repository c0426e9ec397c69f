"""The table of quotas, the division of their slots, and the claims between shards."""

import random
from collections import Counter, deque
from unittest.mock import Mock, patch

import pytest

from caravel.protocol.quotas import Quota, SlotDemand, SlotRequest, UpdateQuotas
from caravel.store.leader.quotas import claims as claims_module
from caravel.store.leader.quotas.allocation import allocate_slots, divide_slots
from caravel.store.leader.quotas.claims import ANSWER_TIMEOUT_S, REPORT_LIFETIME_S, ClaimExchange
from caravel.store.leader.quotas.enforcer import QuotaEnforcer
from caravel.store.quota_table import QuotaTable


def build_request(run_id, count, user="ada", **fields):
    fields = {"is_nested": False, "startable_count": count, "requested_count": count} | fields
    return SlotRequest(run_id, user, **fields)


def compute_counts(requests, field="claimed_count", **limits):
    quotas = [Quota(name, max_slots) for name, max_slots in limits.items()]
    table = QuotaTable(UpdateQuotas(quotas, {"ada": "maps", "bob": "maps"}))
    allocations = allocate_slots(requests, table.find_slot_limits)
    return [getattr(allocations[request.run_id], field) for request in requests]


def test_difference_makes_two_tables_equal():
    source = QuotaTable(UpdateQuotas([Quota("a", 1), Quota("b", None, ["x"])], {"a": "b"}))
    copy = QuotaTable(UpdateQuotas([Quota("c", 1), Quota("a", 2)], {"a": "c", "d": "c"}))
    assert copy.digest != source.digest
    copy.apply_update(copy.compute_difference(source.export_content()))
    assert (copy.digest, copy.quotas, copy.teams) == (source.digest, source.quotas, source.teams)
    assert copy.compute_difference(source.export_content()) == UpdateQuotas()


def test_team_gives_others_what_a_member_may_not_use():
    requests = [build_request("1", 50), build_request("2", 50, "bob", urgency_key=1.0)]
    assert compute_counts(requests, ada=3, maps=10) == [3, 7]


def test_priority_orders_only_the_runs_of_one_user():
    requests = [
        build_request("1", 4, urgency_key=1.0),
        build_request("2", 4, urgency_key=3.0, priority=1),
        build_request("3", 4, "bob", urgency_key=2.0),
    ]
    assert compute_counts(requests, maps=6) == [0, 4, 2]


def test_wide_task_collects_the_slots_that_a_later_run_frees():
    requests = [
        build_request("1", 4, unit_count=4),
        build_request("2", 9, held_count=3, own_urgency_key=5.0),
    ]
    assert compute_counts(requests, "target_count", ada=4) == [4, 0]
    assert compute_counts(requests, ada=4) == [1, 3]


def test_run_on_full_workers_leaves_the_quota_to_one_that_can_start():
    requests = [build_request("1", 8, startable_count=0), build_request("2", 3)]
    assert compute_counts(requests, ada=4) == [1, 3]


def test_workers_get_whole_tasks_in_turn_and_free_slots_first():
    demands = [
        SlotDemand("1", slot_counts=counts, startable_count=startable_count)
        for counts, startable_count in [([1] * 4, 0), ([3, 3], 6), ([1] * 4, 4)]
    ]
    assert divide_slots(6, demands) == [0, 3, 3]
    assert divide_slots(12, demands) == [2, 6, 4]


def test_claim_of_a_silent_leader_counts_until_it_expires():
    clock, sent_reports = Mock(monotonic=Mock(return_value=0.0)), []
    with patch.object(claims_module, "time", clock):
        peer = ClaimExchange(1, lambda: 2, lambda _, report: sent_reports.append(report))
        exchange = ClaimExchange(0, lambda: 2, Mock())
        peer.publish_claims(1, Counter(ada=3), [])
        exchange.handle_report(sent_reports[0])
        exchange.publish_claims(1, Counter(ada=8), [])
        for now, expected_count in (0, 0), (ANSWER_TIMEOUT_S, 5), (REPORT_LIFETIME_S, 8):
            clock.monotonic.return_value = now
            exchange.handle_tick()
            assert exchange.count_permitted_slots("ada", 8) == expected_count


class Shards:
    """Enforcers whose messages arrive in any order between links, and in order on each."""

    def __init__(self, generator, shard_count, max_slots):
        self.links, self.enforcers, self.workers = {}, [], []
        table = QuotaTable(UpdateQuotas([Quota("ada", max_slots)]))
        for index in range(shard_count):
            run = Mock(run_id=str(index))
            run.record.header = Mock(user="ada", parent_run_id=None)
            gateway = Mock(registry=Mock(previous_worker_count=0))
            gateway.hints.get_run_hints.return_value = None
            state = Mock(quotas=table, table=Mock(runs={run.run_id: run}))
            self.enforcers.append(self._create_enforcer(index, shard_count, state, gateway))
            for _ in range(generator.randint(1, 3)):
                cpu_count = generator.randint(1, min(max_slots, 3))
                self.workers.append(Worker(self, gateway, run.run_id, cpu_count))

    def _create_enforcer(self, index, shard_count, state, gateway):
        def send_report(recipient, report):
            self.send((index, recipient), self.enforcers[recipient].handle_report, report)

        claims = ClaimExchange(index, lambda: shard_count, send_report)
        return QuotaEnforcer(state, gateway, claims, lambda _, call: self.send(index, call))

    def send(self, link, *call):
        self.links.setdefault(link, deque()).append(call)


class Worker:
    def __init__(self, shards, gateway, run_id, cpu_count):
        self.cpu_count, self.queued_count, self.running_count = cpu_count, 4, 0
        self._shards, self._gateway, self._run_id = shards, gateway, run_id
        self._granted_count = self._sequence_number = 0
        self._session = Mock()
        self._session.connection.send = lambda x: shards.send((self, "in"), self._handle_grant, x)
        self._advance()

    def _handle_grant(self, grant):
        self._granted_count, self._sequence_number = grant.slot_count, grant.sequence_number
        self._advance()

    def _finish_task(self):
        self.running_count -= 1
        self._advance()

    def _advance(self):
        while (
            self.queued_count and (self.running_count + 1) * self.cpu_count <= self._granted_count
        ):
            self.queued_count, self.running_count = self.queued_count - 1, self.running_count + 1
            self._shards.send((self, "task"), self._finish_task)
        counts = [self.cpu_count] * (self.running_count + self.queued_count)
        self._granted_count = min(self._granted_count, sum(counts))
        fields = self._granted_count, counts, self.running_count * self.cpu_count, sum(counts)
        demand = SlotDemand(self._run_id, self._sequence_number, *fields)
        self._shards.send((self, "out"), self._gateway.on_slot_demand, self._session, demand)


@pytest.mark.parametrize("seed", range(40))
def test_shards_never_exceed_a_quota_and_finish_every_task(seed):
    generator = random.Random(seed)
    max_slots = generator.choice([1, 2, 5, 12])
    with patch("time.monotonic", lambda: 1.0):  # No leader times out.
        shards = Shards(generator, generator.randint(1, 6), max_slots)
        for enforcer in shards.enforcers:
            enforcer._is_recovering = False
        for _ in range(100_000):
            if not (links := [calls for calls in shards.links.values() if calls]):
                break
            function, *arguments = generator.choice(links).popleft()
            function(*arguments)
            assert sum(x.running_count * x.cpu_count for x in shards.workers) <= max_slots
    assert not any(worker.queued_count or worker.running_count for worker in shards.workers)
    assert [enforcer.count_used_slots("ada") for enforcer in shards.enforcers] == [0] * len(
        shards.enforcers
    )
