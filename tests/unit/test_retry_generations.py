"""No retry combines outputs that derive from different bytes of one task."""

import random

import pytest

from caravel.protocol.identifiers import compute_digest
from caravel.protocol.plan import ReturnedGraph
from tests.run_driver import RunDriver, build_plan, build_template
from tests.unit.test_run_expansions import commit_graph

NAMES = ("deterministic", "deterministic", "sample", "shuffle")
FAULT_STEP_COUNT = 150


def test_retry_discards_the_readers_of_a_graph_that_derives_from_a_mismatched_output():
    run = RunDriver([[], [0], [1], [0, 2]], ["sample", "expand", "read", "compare"])
    run.commit_task("holder", 0)
    commit_graph(run, 1, [[]])
    for task_index in (4, 2):
        run.commit_task("w1", task_index, inline_data=b"value")
    run.table.release_worker("holder", True)
    run.report_output("w1", 0)
    run.commit_task("w1", 0, b"other")
    run.retry_run()
    assert (run.record.outputs, list(run.record.assignments)) == ([None] * 4, [0])


def test_retry_keeps_and_renumbers_the_graphs_that_do_not_derive_from_a_mismatched_output():
    run = RunDriver([[], [0], [], [0, 1]], ["sample", "expand", "order", "compare"])
    run.commit_task("holder", 0)
    commit_graph(run, 1, [[]])
    commit_graph(run, 2, [[], [0]])
    run.commit_task("w1", 4, inline_data=b"derived")
    run.commit_task("w1", 5, inline_data=b"first")
    commit_graph(run, 6, [[]])
    run.commit_task("w1", 7, inline_data=b"second")
    run.table.release_worker("holder", True)
    run.report_output("w1", 0)
    run.commit_task("w1", 0, b"other")
    run.retry_run()
    outputs = {item.task_index: item.inline_data for item in run.record.outputs if item}
    assert outputs == {2: b"", 4: b"first", 5: b"", 6: b"second"}
    assert [item.parent_index for item in run.record.expansions] == [2, 5]
    assert list(run.get_active_run().get_inputs(5)) == [4]
    assert list(run.record.assignments) == [0]


def test_retry_checkpoints_a_function_whose_mismatch_was_not_the_first_failure():
    run = RunDriver([[], [0], []], ["sample", "read", "broken"])
    run.record.header.finish_branches = True
    run.fail_attempt("w1", 2, "serialization")
    run.commit_task("holder", 0)
    run.table.release_worker("holder", True)
    run.report_output("w1", 0)
    run.commit_task("w1", 0, b"other")
    run.retry_run()
    assert run.record.checkpointed_names == ["sample"]


class RandomRun:
    """Executes a random graph with expansions, lost workers and failures, and retries it."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        inputs = self.draw_inputs(0, self.random.randint(2, 8))
        self.driver = RunDriver(inputs, self.random.choices(NAMES, k=len(inputs)))
        self.driver.header.finish_branches = self.random.random() < 0.3
        self.worker_ids = ["first", "second"]
        self.source_digests = {}  # By output digest.

    def draw_inputs(self, start, count):
        return [[] for _ in range(start)] + [
            [index for index in range(stop) if self.random.random() < 0.4]
            for stop in range(start, start + count)
        ]

    def draw_graph(self, input_count):
        inputs = self.draw_inputs(input_count, self.random.randint(1, 3))
        inputs[-1] = sorted({*inputs[-1], *range(input_count, len(inputs) - 1)})
        templates = list(map(build_template, self.random.choices(NAMES, k=len(inputs))))
        return ReturnedGraph(build_plan(inputs, templates), dict(enumerate(range(input_count))))

    def list_source_digests(self, task_index):
        """Return the digests of the task's inputs, and of the task that returned its graph."""
        record = self.driver.record
        indices = list(self.driver.get_active_run().get_inputs(task_index))
        parent_indices = [item.parent_index for item in record.expansions for _ in item.tasks]
        if task_index >= record.plan.task_count:
            indices.append(parent_indices[task_index - record.plan.task_count])
        assert all(record.outputs[index] for index in indices), f"{task_index=} lacks an input"
        return [record.outputs[index].digest for index in indices]

    def execute_task(self, task_index):
        driver, worker_id = self.driver, self.random.choice(self.worker_ids)
        spec = driver.claim_task(worker_id, task_index)
        sources, fields = self.list_source_digests(task_index), {}
        for output in spec.inputs:
            if not output.is_durable and output.holder not in self.worker_ids:
                driver.report_output(worker_id, output.task_index)
                return
        nonce = 0 if spec.template.name == "deterministic" else self.random.random()
        if spec.expected_digest is None:
            if len(driver.record.outputs) < 20 and self.random.random() < 0.25:
                fields["returned_graph"] = self.draw_graph(len(spec.inputs))
                nonce = self.random.random()
            elif self.random.random() < 0.3:
                fields["inline_data"] = b"value"
        digest = compute_digest(repr((task_index, sources, nonce)).encode())
        self.source_digests[digest] = sources
        driver.commit_task(worker_id, task_index, digest, **fields)

    def run_step(self, has_faults):
        driver, draw = self.driver, self.random.random() if has_faults else 1
        if driver.record.status == "failed":
            driver.retry_run()
            return
        for output in filter(None, driver.record.outputs):
            assert self.source_digests[output.digest] == self.list_source_digests(output.task_index)
        task_index = self.random.choice(sorted(driver.record.assignments))
        if draw < 0.15:
            driver.table.release_worker(self.worker_ids.pop(0), True)
            self.worker_ids.append(self.random.randbytes(8).hex())
        elif draw < 0.18:
            driver.fail_attempt(self.worker_ids[0], task_index, "serialization")
        elif draw < 0.22:
            driver.restore_snapshot()
        else:
            self.execute_task(task_index)


def complete_random_run(seed):
    run = RandomRun(seed)
    for step_index in range(10 * FAULT_STEP_COUNT):
        run.run_step(has_faults=step_index < FAULT_STEP_COUNT)
        if run.driver.record.status == "completed":
            return
    pytest.fail(f"the retries of {seed=} do not complete")


def test_retries_of_random_runs_complete_with_one_generation_of_each_output():
    for seed in range(1000):
        complete_random_run(seed)
