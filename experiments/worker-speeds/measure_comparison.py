"""Print the leader's CPU time to compare 4,000 workers, of which 0, 1% or 10% are slow."""

import logging
import random
import time
from types import SimpleNamespace

from caravel.protocol.speeds import SpeedReport, WorkerSpeed
from caravel.protocol.worker_messages import Register
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.leader.speed_comparison import SpeedComparison

WORKER_COUNT, REPEAT_COUNT = 4000, 100

logging.disable()
for slow_count, report_count in (0, 0), (0, 80), (40, 80), (400, 80):
    registry, comparison = WorkerRegistry(), SpeedComparison()
    connection = SimpleNamespace(send=lambda message: None)
    sessions = [
        registry.add_session(connection, Register(f"host{index}:1/a", "worker", 8, "3.11"))
        for index in range(WORKER_COUNT)
    ]
    reports = [
        SpeedReport(WorkerSpeed(0.4 if index < slow_count else random.uniform(0.9, 1), *rates))
        for index in range(WORKER_COUNT)
        for rates in [random.sample(range(2 * 10**8, 4 * 10**8), 2)]
    ]
    for session, report in zip(sessions, reports, strict=True):
        comparison.handle_report(session, report)
    comparison.handle_tick(0)
    start_time = time.thread_time()
    for _ in range(REPEAT_COUNT):
        for index in random.sample(range(WORKER_COUNT), report_count):
            comparison.handle_report(sessions[index], reports[index])
        comparison.handle_tick(0)
    duration_ms = 1e3 * (time.thread_time() - start_time) / REPEAT_COUNT
    print(f"{slow_count=} {report_count=}: {duration_ms:.2f} ms per comparison")
