"""Workers that report their speeds through the production reporter, with simulated meters."""

import contextlib
from unittest.mock import patch

from caravel.protocol.speeds import LINK_DIRECTIONS, ProbeLink, SpeedVerdict
from caravel.transport.flow_control.link_meter import PeakRate
from caravel.worker.speeds.reporter import SpeedReporter
from tests.simulation import system_scenario
from tests.simulation.data_plane import LINK_RATE
from tests.simulation.system_scenario import FAULT_DURATION_S
from tests.simulation.worker import Worker

PROBE_DURATION_S = 0.2


class MeasuredWorker(Worker):
    """Implements `CpuSampler` and `LinkProber`. `cpu_speed` also slows its tasks."""

    def __init__(self, system, node, worker_id):
        super().__init__(system, node, worker_id)
        self.cpu_speed = 1.0
        self.link_rates = dict.fromkeys(LINK_DIRECTIONS, int(LINK_RATE))
        self.peak_rates = {direction: PeakRate() for direction in LINK_DIRECTIONS}
        self.speeds = SpeedReporter(self.scheduler, self, self, self, self.peak_rates)
        self._execute_task, self.runner.execute_task = self.runner.execute_task, self._start_task
        self.start_delay_s, self._start_timers = 0.0, {}  # By the ID of a spec.
        self.runner.is_awaiting_executor = lambda spec: id(spec) in self._start_timers
        self.runner.cancel_start = self._cancel_start

    def _start_task(self, spec):
        if self.start_delay_s:
            timer = self.process.start_timer(self.start_delay_s, lambda: self._run_slowly(spec))
            self._start_timers[id(spec)] = timer
        else:
            self._run_slowly(spec)

    def _cancel_start(self, spec):
        self._system.counters["moved late starts"] += 1
        self._start_timers.pop(id(spec)).cancel()

    def _run_slowly(self, spec):
        if self._start_timers.pop(id(spec), None) and spec.run_id not in self.scheduler.state.runs:
            return

        def call_later(delay_s, *arguments):
            type(self.process).call_later(self.process, delay_s / self.cpu_speed, *arguments)

        with patch.object(self.process, "call_later", call_later):
            self._execute_task(spec)

    def measure_speed(self, is_slow):
        return self.cpu_speed, None

    def probe_link(self, request, on_rate):
        self._system.counters["link probes"] += 1
        self.process.call_later(PROBE_DURATION_S, on_rate, self.link_rates[request.direction])

    def _handle_tick(self):
        super()._handle_tick()
        self.speeds.handle_tick()

    def _connect_to_leader(self, leader):
        super()._connect_to_leader(leader)
        self.speeds.handle_store_connect(0)

    def _handle_store_message(self, message):
        if isinstance(message, SpeedVerdict | ProbeLink):
            self._system.counters["slow verdicts"] += bool(getattr(message, "slow_resources", ()))
            self.speeds.handle_message(message)
        super()._handle_store_message(message)


class ErraticWorker(MeasuredWorker):
    """Its measurements change at random, also after the faults, and some of its starts are late."""

    def measure_speed(self, is_slow):
        random = self._clock.random
        if self._clock.draw_boolean(0.3):
            self.reported_speed = random.choice([0.0, 0.4, 1.0, 1.0, 1.0])
            self.start_delay_s = random.choice([0, 0, 4]) * (self._clock.now < FAULT_DURATION_S)
            direction = random.choice(LINK_DIRECTIONS)
            self.link_rates[direction] = random.choice([1, 10**7, 10**9, 10**9])
            self.peak_rates[direction].reset_rate(random.choice([10**7, 10**9]))
        return getattr(self, "reported_speed", 1.0), None


@contextlib.contextmanager
def use_worker_class(worker_class):
    with patch.object(system_scenario, "Worker", worker_class):
        yield


def simulate_erratic_speeds(seed):
    """The `dynamic` or the `system` scenario, in which workers keep becoming slow."""
    with use_worker_class(ErraticWorker):
        return system_scenario.simulate_system(seed, is_dynamic=bool(seed % 2))
