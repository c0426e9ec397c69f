"""The system scenario in which tasks take items of their inputs, on the production part logic."""

import functools
import itertools
from collections import Counter
from unittest.mock import patch

from caravel.protocol import item_selections
from caravel.protocol.item_selections import ITEM, WHOLE, Selections
from caravel.protocol.output_parts import PartSummary
from caravel.protocol.plan import pack_indices
from caravel.protocol.tasks import TaskOutput
from caravel.worker.data.objects import build_bundle_key
from caravel.worker.data.part_fetcher import PartFetcher
from caravel.worker.data.part_requests import Bundle, iterate_requests
from tests.simulation import runner, worker
from tests.simulation.system_scenario import simulate_system
from tests.simulation.workload import Workload

PART_COUNT = 4


class FakeBundler:
    def __init__(self, worker, clock):
        self._worker, self._random = worker, clock.random

    def create_bundle(self, run_id, requests, expected_size, on_done):
        def finish_bundle():
            plane = self._worker.data_plane
            keys = [(run_id, index, digest) for index, digest, _, _ in iterate_requests(requests)]
            missing_indices = [i for i, key in enumerate(keys) if not plane.store.get_object(key)]
            if len(missing_indices) == len(keys):
                on_done(None)
                return
            digest = self._random.randbytes(16)
            plane.add_output(build_bundle_key(run_id, digest), expected_size, is_primary=False)
            on_done(Bundle(digest, expected_size, missing_indices))

        return self._worker.process.start_timer(self._random.expovariate(50), finish_bundle).cancel


class SelectingRunner(runner.SimulatedRunner):
    def __init__(self, counts, worker, system):
        super().__init__(worker, system)
        plane, self._counts = worker.data_plane, counts
        plane.sender.bundler = bundler = FakeBundler(worker, system.clock)
        self._parts = PartFetcher(worker.worker_id, plane.store, plane.fetcher, bundler)
        self.release_run = lambda x: (self._parts.release_run(x), plane.release_run(x))

    def request_inputs(self, spec, urgency_key, on_done):
        if selections := item_selections.read_selections(spec.arguments, len(spec.inputs)):
            return self._parts.fetch_inputs(spec, selections, urgency_key, on_done)
        return super().request_inputs(spec, urgency_key, on_done)

    def release_inputs(self, spec):
        self._parts.release_inputs(spec)
        super().release_inputs(spec)

    def list_input_keys(self, spec):
        if (parts := self._parts.get_parts(spec)) is None:
            return super().list_input_keys(spec)
        outputs = [spec.inputs[position] for position in sorted(parts.whole_positions)]
        keys = [(spec.run_id, x.task_index, x.digest) for x in outputs if x.inline_data is None]
        return [*keys, *parts.bundles]

    def pin_inputs(self, spec):
        objects = super().pin_inputs(spec)
        if parts := self._parts.remove_parts(spec):
            self._counts["bundles"] += len(parts.bundles)
            bundled_indices = set(itertools.chain(*parts.bundles.values()))
            for index, position in enumerate(parts.selections.input_positions):
                is_present = index in bundled_indices or position in parts.whole_positions
                assert is_present, "a task starts without one of its items"
        return objects

    def execute_batch(self, specs):
        return super().execute_batch(
            itertools.takewhile(lambda x: not self._parts.get_parts(x), specs)
        )


def _build_arguments(task):
    if not (count := len(task.inputs)):
        return b""
    modes = [WHOLE if (task.index + position) % 5 == 0 else ITEM for position in range(count)]
    selections = Selections(list(range(count)), modes, [task.index % PART_COUNT] * count)
    return item_selections.encode_arguments(selections, b"", [0] * count, b"")


def _build_output(digest, size, *arguments):
    output = TaskOutput(digest, size, *arguments)
    output.parts = PartSummary(1, PART_COUNT, None) if size and digest[0] % 4 else None
    return output


def simulate_items(seed):
    build_plan, get_task, counts = Workload.build_plan, Workload.get_task, Counter()

    def build_selecting_plan(workload):
        plan = build_plan(workload)
        arguments = list(map(_build_arguments, workload.tasks[: workload.plan_task_count]))
        plan.arguments = b"".join(arguments)
        plan.argument_offsets = pack_indices(itertools.accumulate(map(len, arguments), initial=0))
        return plan

    def get_selecting_task(workload, task_index, arguments):
        return get_task(workload, task_index, item_selections.remove_selections(arguments))

    with (
        patch.multiple(Workload, build_plan=build_selecting_plan, get_task=get_selecting_task),
        patch.object(runner, "TaskOutput", _build_output),
        patch.object(worker, "SimulatedRunner", functools.partial(SelectingRunner, counts)),
    ):
        counters = simulate_system(seed, is_dynamic=bool(seed % 2))
    counters.update(counts)
    return counters
