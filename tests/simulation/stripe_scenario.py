"""The system scenario with outputs in two stripes, whose pins are in the shard's own log.

The simulator has one shard. `tests/unit/test_blob_pins.py` covers the messages between several.
"""

import functools
import random
from unittest.mock import patch

from caravel.protocol.blob_pins import build_pin_id, is_pin_id, resolve_blob_id
from caravel.protocol.blob_stripes import build_stripe_table
from caravel.store.commands import AddPin
from caravel.store.leader.blob_pins import PinExchange
from tests.simulation import store, system_scenario
from tests.simulation.promises import PromiseChecker
from tests.simulation.runner import SimulatedRunner

PIN_RETRY_INTERVAL_S = 1.0
LEAK_TIMEOUT_S = 60

_start_single_upload = SimulatedRunner._start_upload
_run_scenario = system_scenario._run_scenario


class PinHistory(store.FakeHistory):
    def __init__(self):
        super().__init__()
        self.pins = {}  # The change index that added each.

    def add_pin(self, change_index, pin_id):
        self.pins[pin_id] = change_index

    def remove_pins(self, change_index, pins):
        self.pins = {pin_id: index for pin_id, index in self.pins.items() if pin_id not in pins}

    def find_pins(self, change_index, blob_ids):
        return {x: index for x, index in self.pins.items() if resolve_blob_id(x) in blob_ids}

    def list_pins(self, after, limit):
        pairs = sorted((resolve_blob_id(pin_id), pin_id) for pin_id in self.pins)
        return [pair[1] for pair in pairs if pair > after][:limit]

    def list_referenced_blobs(self, after_id, limit):
        return super().list_referenced_blobs(after_id, limit) | set(map(resolve_blob_id, self.pins))


class PinStore(store.StoreApplication):
    def save_snapshot(self):
        return super().save_snapshot(), dict(self._history.pins)

    def load_snapshot(self, data):
        self._history.pins = dict(data[1])
        super().load_snapshot(data[0])

    def handle_leadership(self, is_leader):
        super().handle_leadership(is_leader)
        if is_leader:
            generator = random.Random(self._clock.random.random())
            self._exchange = PinExchange(0, self.state, None, self._batcher.add_command, generator)

    def _handle_effects(self, effects):
        super()._handle_effects(effects)
        self._exchange.check_pins(sorted(effects.released_blob_ids))

    def _handle_tick(self, gateway):
        if gateway is self.gateway:
            self._exchange.handle_tick()
        super()._handle_tick(gateway)

    def has_unreferenced_pins(self):
        pin_ids = list(self._history.pins)
        return len(self.state.find_referenced_blobs(pin_ids)) < len(pin_ids)


class StripeChecker(PromiseChecker):
    def _check_tasks(self, workload, record):
        super()._check_tasks(workload, record)
        for output in filter(None, record.outputs):
            pin_ids = filter(is_pin_id, output.list_blob_ids(workload.run_id))
            self._blob_ids[workload.run_id].update(map(resolve_blob_id, pin_ids))


def _start_upload(runner, spec, output):
    if output.returned_graph or not spec.durable_task_count:
        _start_single_upload(runner, spec, output)
        return
    system, worker = runner._system, runner._worker
    digests = [output.digest, output.digest[::-1]]  # `PromiseChecker` expects the first.
    missing_ids = dict.fromkeys(build_pin_id(spec.run_id, digest, 0) for digest in digests)

    def upload_stripe(pin_id):
        on_receipts = functools.partial(request_pin, pin_id)
        if pin_id in missing_ids:
            store.upload_blob(
                system, worker.node, worker.process, resolve_blob_id(pin_id), on_receipts
            )

    def request_pin(pin_id, receipts):
        for leader in system.shard.get_leaders():
            reply = functools.partial(send_reply, leader.index, pin_id)
            call = leader.application.execute_operation, AddPin(pin_id, receipts), reply
            system.network.send(worker.node, leader.index, leader.process.run_step, *call)
        worker.process.call_later(PIN_RETRY_INTERVAL_S, upload_stripe, pin_id)

    def send_reply(node, pin_id, error):
        system.counters["refused pins" if error else "pins"] += 1
        if error is None:
            system.network.send(node, worker.node, worker.process.run_step, record_pin, pin_id)

    def record_pin(pin_id):
        if missing_ids.pop(pin_id, True) is None and not missing_ids:
            output.stripes = build_stripe_table((digest, 0) for digest in digests)
            output.receipts = []
            runner.events.handle_task_success(spec, output)

    for stripe_id in list(missing_ids):
        upload_stripe(stripe_id)


def _run_and_check_leaks(system):
    def has_no_leak():
        leaders = system.shard.get_leaders()
        return leaders and not any(item.application.has_unreferenced_pins() for item in leaders)

    _run_scenario(system)
    assert system.clock.run_until(has_no_leak, LEAK_TIMEOUT_S), "liveness: a pin leaks"


def simulate_stripes(seed):
    with (
        patch.object(store, "FakeHistory", PinHistory),
        patch.object(SimulatedRunner, "_start_upload", _start_upload),
        patch.multiple(
            system_scenario,
            StoreApplication=PinStore,
            PromiseChecker=StripeChecker,
            _run_scenario=_run_and_check_leaks,
        ),
    ):
        return system_scenario.simulate_system(seed, is_dynamic=bool(seed % 2))
