from unittest.mock import Mock

import pytest

from caravel.protocol.limits import DECLINED_RUN_TIMEOUT_S
from caravel.protocol.worker_messages import ClaimTasks, Register, RestoreOutputs
from caravel.store.leader import directed_offers
from caravel.store.leader.directed_offers import DirectedOffers
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.leader.worker_gateway import WorkerGateway
from tests.run_driver import RunDriver


@pytest.fixture(autouse=True)
def clock(mocker):
    clock = mocker.patch("caravel.store.leader.directed_offers.time")
    clock.time = clock.monotonic = Mock(return_value=0.0)
    return clock.time


def start_leader(run, worker_ids):
    """Return the offers of a new leader, the IDs of their recipients, and its commands."""
    registry, recipient_ids, commands = WorkerRegistry(), [], []
    for worker_id in worker_ids:
        registry.add_session(Mock(), Register(worker_id, worker_id, 1, "3.11"))

    def send_offer(session, *_):
        recipient_ids.append(session.registration.worker_id)

    offers = DirectedOffers(run.table, registry, send_offer, commands.append)
    offers.send_due_offers()
    return offers, recipient_ids, commands


@pytest.mark.parametrize("worker_count", [1, 2, 21])
def test_retry_prefers_another_host_then_another_worker(clock, worker_count):
    worker_ids = [*(f"first:{port}/0" for port in range(20)), "second:0/0"][:worker_count]
    run = RunDriver([[]], retry_delay_s=5)
    run.fail_attempt(worker_ids[0], 0, "exception")
    offers, recipient_ids, _ = start_leader(run, worker_ids)
    assert not recipient_ids
    clock.return_value = 5
    offers.send_due_offers()
    assert recipient_ids == worker_ids[-1:]


def test_restore_prefers_the_cpu_type_of_the_producer():
    worker_ids = [*(f"host:{port}/0+avx2" for port in range(200)), "other:0/0+avx512"]
    run = RunDriver([[], [0]])
    run.commit_task("producer:0/0+avx512", 0)
    run.report_output(worker_ids[0], 0)
    assert start_leader(run, worker_ids)[1] == worker_ids[-1:]


@pytest.mark.parametrize("worker_ids", [[], ["faulty"], ["faulty", "healthy"]])
def test_run_fails_once_all_workers_have_declined_and_none_has_returned(clock, worker_ids):
    run = RunDriver([[]])
    run.fail_attempt("faulty", 0, "declined")
    offers, recipient_ids, commands = start_leader(run, worker_ids)
    assert (recipient_ids, commands) == (worker_ids[1:], [])
    clock.return_value = DECLINED_RUN_TIMEOUT_S
    offers.send_due_offers()
    for command in commands:
        run.table.abandon_declined_task(command.run_id, command.task_index, command.epoch)
    assert (run.record.status == "failed") == (worker_ids == ["faulty"])


def test_retry_waits_for_a_disconnected_worker_before_it_returns_to_the_failed_one(clock):
    run = RunDriver([[]], retry_delay_s=0)
    run.fail_attempt("faulty", 0, "exception")
    run.table.worker_ids.add("reconnecting")
    offers, recipient_ids, commands = start_leader(run, ["faulty"])
    assert not recipient_ids
    clock.return_value = DECLINED_RUN_TIMEOUT_S
    offers.record_disconnect()
    offers.send_due_offers()
    assert (recipient_ids, commands) == (["faulty"], [])


def test_offers_of_many_lost_outputs_are_bounded_and_all_tasks_get_one(clock, monkeypatch):
    monkeypatch.setattr(directed_offers, "MAX_TASK_COUNT_PER_TICK", 20)
    monkeypatch.setattr(directed_offers, "MAX_TASK_COUNT_PER_TURN", 5)
    monkeypatch.setattr(directed_offers, "MAX_UNCLAIMED_TASK_COUNT", 30)
    run, registry, handles = RunDriver([*[[]] * 200, range(200)]), WorkerRegistry(), []
    for task_index in range(200):
        run.commit_task("producer:0/0+avx512", task_index)
    run.apply_command(RestoreOutputs, "reader", [(index, 0) for index in range(200)])
    registry.add_session(Mock(), Register("reader", "reader", 1, "3.11"))
    offers = DirectedOffers(run.table, registry, lambda *call: handles.extend(call[2]), Mock())

    def run_tick():
        clock.return_value += 0.1
        start = len(handles)
        offers.handle_tick()
        offers.send_due_offers()
        assert len(handles) - start <= 20

    for _ in range(100):
        run_tick()
    assert len({handle.task_index for handle in handles}) == 30
    assert 30 < len(handles) <= 7 * 30
    for _ in range(20):
        tasks = [(handle.task_index, handle.epoch) for handle in handles]
        run.apply_command(ClaimTasks, "reader", tasks)
        run_tick()
    assert run.get_active_run().ownership.count_tasks("reader") == 200


@pytest.mark.parametrize("is_declined_again", [False, True])
def test_decline_timeout_restarts_after_a_worker_has_taken_the_task(clock, is_declined_again):
    run = RunDriver([[]])
    run.fail_attempt("faulty", 0, "declined")
    offers, _, commands = start_leader(run, ["faulty"])
    if is_declined_again:  # A worker that restarts in a loop must not postpone the failure forever.
        run.fail_attempt("restarted", 0, "declined")
    else:
        run.claim_task("healthy", 0)
        run.table.release_worker("healthy")
    assert 0 in run.get_active_run().ownership.directed_indices
    clock.return_value = DECLINED_RUN_TIMEOUT_S
    offers.record_disconnect()
    offers.add_tasks([(run.header.run_id, 0)])
    offers.send_due_offers()
    assert len(commands) == is_declined_again


def test_decline_timeout_restarts_after_an_unclaimed_offer(clock):
    run = RunDriver([[]])
    run.fail_attempt("faulty", 0, "declined")
    offers, recipient_ids, commands = start_leader(run, ["faulty"])
    offers._registry.add_session(Mock(), Register("busy", "busy", 1, "3.11"))
    clock.return_value = 1
    offers.send_due_offers()
    assert recipient_ids == ["busy"]
    clock.return_value = 1 + DECLINED_RUN_TIMEOUT_S
    offers._registry.remove_session("busy")
    offers.record_disconnect()
    offers.send_due_offers()
    assert not commands
    clock.return_value += DECLINED_RUN_TIMEOUT_S
    offers.send_due_offers()
    assert commands


@pytest.mark.parametrize("have_workers_restarted", [False, True])
def test_retry_waits_for_an_idle_worker_that_a_new_leader_has_released(have_workers_restarted):
    run = RunDriver([[]], retry_delay_s=0)
    run.table.worker_ids.update(["idle"] if have_workers_restarted else ["idle", "faulty"])
    offers, recipient_ids, _ = start_leader(run, ["faulty"])
    run.table.release_worker("idle")
    run.fail_attempt("faulty", 0, "exception")
    offers.add_tasks([(run.header.run_id, 0)])
    offers.send_due_offers()
    assert recipient_ids == ["faulty"] * have_workers_restarted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N716: the log has no unused worker")
def test_retry_waits_for_a_worker_that_has_never_had_a_task():
    run = RunDriver([[]], retry_delay_s=0)
    gateway = WorkerGateway(Mock(table=run.table), Mock(), list)
    gateway.accept_connection(connection := Mock())
    connection.on_message(Register("unused", "unused", 1, "3.11"))
    run.fail_attempt("faulty", 0, "exception")
    assert start_leader(run, ["faulty"])[1] == []
