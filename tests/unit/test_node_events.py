from caravel.dashboard.events import EventLog
from caravel.protocol.client_messages import WorkerDisconnect, WorkerInfo
from caravel.protocol.lifetimes import NodeLifetime

FIRST_LIFETIME = NodeLifetime(1.0)
DISCONNECT = WorkerDisconnect("id", "worker", 1.0, 11.0, was_draining=False, was_silent=True)


def collect_events(*samples):
    """Each sample is a time, the lifetimes of the listed workers, and the disconnects."""
    log = EventLog()
    for now, lifetimes, disconnects in samples:
        workers = [
            WorkerInfo("id", "worker", 1, 0, 0, 0, False, lifetime=item) for item in lifetimes
        ]
        log.record_workers(now, workers, disconnects)
    return [(event.kind, event.detail) for event in reversed(log.collect_newest_events())]


def test_loss_that_several_sources_report_is_one_event():
    lifetime = FIRST_LIFETIME.add_restart(10.5, -9, 30.0)
    events = collect_events(
        (10, [FIRST_LIFETIME], []), (12, [], [DISCONNECT]), (20, [], []), (31, [lifetime], [])
    )
    assert events == [("lost", "killed by signal 9"), ("restarted", "restart 1")]


def test_only_a_long_absence_is_a_loss():
    samples = [(10, [FIRST_LIFETIME], []), (11, [], [])]
    assert collect_events(*samples, (12, [FIRST_LIFETIME], [])) == []
    assert collect_events(*samples, (20, [], [])) == [("lost", "no longer registered")]


def test_resumed_worker_is_reported_as_reconnected():
    events = collect_events((12, [FIRST_LIFETIME], [DISCONNECT]))
    assert events == [("lost", "stopped answering"), ("reconnected", "")]
