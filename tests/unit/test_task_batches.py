"""Batches of tasks on a real executor: each task either runs once or returns to the scheduler."""

import asyncio
import os
import pickle
import time

import pytest
import uvloop

from caravel.protocol.identifiers import generate_run_id
from caravel.protocol.limits import MAX_TASK_BATCH_COUNT, MIB
from caravel.protocol.tasks import OutputReference
from caravel.serialization.arguments.decoder import DIRECT_FORMAT
from caravel.serialization.values import deserialize_value
from caravel.worker.execution import executor_pool
from tests.runner_harness import open_harness


class BatchDriver:
    """Builds tasks of one function, which records each of its calls in a file."""

    def __init__(self, harness, directory):
        self.harness = harness
        self.calls_path = calls_path = directory / "calls"
        self.release_path = release_path = directory / "release"

        def perform_action(action):
            with open(calls_path, "a") as file:
                file.write(f"{action} ")
            if action == "print":
                print("text")
            elif action == "raise":
                raise ValueError(action)
            elif action == "exit":
                os._exit(3)
            while action == "block" and not release_path.exists():
                time.sleep(0.01)
            return bytes(MIB) if action == "allocate" else action

        self._function = perform_action

    def build_spec(self, action, **options):
        spec = self.harness.build_spec(self._function, **options)
        spec.arguments = pickle.dumps((DIRECT_FORMAT, [action], ()))
        return spec

    def start_batch(self, *actions):
        return self.harness.runner.execute_batch(map(self.build_spec, actions))

    async def receive_events(self, event_count):
        return zip(*[await self.harness.events.get() for _ in range(event_count)], strict=True)

    def list_calls(self):
        return self.calls_path.read_text().split()[1:]


@pytest.fixture
def run_scenario(fork_server, tmp_path, monkeypatch):
    async def run_in_harness(scenario):
        async with open_harness(fork_server, tmp_path, 1, 8 * MIB) as harness:
            driver = BatchDriver(harness, tmp_path)
            await harness.produce_output(driver.build_spec("load"))
            await scenario(driver)
            assert harness.events.empty()

    monkeypatch.setattr(executor_pool, "BATCH_TIMEOUT_S", 60.0)
    return lambda scenario: uvloop.run(asyncio.wait_for(run_in_harness(scenario), 50))


def test_batch_is_bounded_and_returns_each_output_in_order(run_scenario):
    async def check_outputs(driver):
        assert driver.start_batch(*range(1000)) == MAX_TASK_BATCH_COUNT
        _, (_, *outputs) = await driver.receive_events(MAX_TASK_BATCH_COUNT + 1)
        values = [deserialize_value(output.inline_data) for output in outputs]
        assert values == list(range(MAX_TASK_BATCH_COUNT))

    run_scenario(check_outputs)


def test_batch_of_one_task_is_an_ordinary_execution(run_scenario):
    async def check_output(driver):
        assert driver.start_batch("a") == 1
        [kind], [output] = await driver.receive_events(1)
        assert (kind, deserialize_value(output.inline_data)) == ("success", "a")

    run_scenario(check_output)


@pytest.mark.parametrize(
    "options", [{"timeout_s": 5.0}, {"inputs": [OutputReference(9, b"", 1, "w", 0, None, False)]}]
)
def test_task_with_a_timeout_or_a_remote_input_is_not_batched(run_scenario, options):
    async def check_refusal(driver):
        assert driver.harness.runner.execute_batch(iter([driver.build_spec("a", **options)])) == 0

    run_scenario(check_refusal)


@pytest.mark.parametrize(
    ("action", "field", "expected_value"),
    [
        ("print", "log_text", "text\n"),
        ("raise", "kind", "exception"),
        ("exit", "kind", "crash"),
        ("allocate", "inline_data", None),
    ],
)
def test_batch_ends_at_the_task_that_needs_the_worker(run_scenario, action, field, expected_value):
    async def check_events(driver):
        assert driver.start_batch("a", action, "b") == 3
        kinds, values = await driver.receive_events(4)
        assert kinds[:3] == ("transferred", "success", "interrupted")
        assert (deserialize_value(values[1].inline_data), values[1].log_text) == ("a", "")
        assert getattr(values[3], field) == expected_value
        assert driver.list_calls() == ["a", action]

    run_scenario(check_events)


def test_tasks_behind_a_long_task_are_revoked_and_never_start(run_scenario, monkeypatch):
    async def check_revocation(driver):
        with monkeypatch.context() as patch:
            patch.setattr(executor_pool, "BATCH_TIMEOUT_S", 0.01)
            driver.start_batch("block", "a", "b")
        kinds, _ = await driver.receive_events(3)
        assert kinds == ("transferred", "interrupted", "interrupted")
        driver.release_path.touch()
        await driver.receive_events(1)
        driver.start_batch("c", "d")
        _, (_, *outputs) = await driver.receive_events(3)
        assert [deserialize_value(output.inline_data) for output in outputs] == ["c", "d"]
        assert driver.list_calls() == ["block", "c", "d"]

    run_scenario(check_revocation)


def test_releasing_a_run_ends_its_task_and_spares_the_rest_of_the_batch(run_scenario, monkeypatch):
    async def check_release(driver):
        harness = driver.harness
        monkeypatch.setattr(executor_pool, "BATCH_TIMEOUT_S", 0.01)
        released_spec = driver.build_spec("block")
        harness.run_id = generate_run_id(0)
        spec = driver.build_spec("a")
        assert harness.runner.execute_batch(iter([released_spec, spec])) == 2
        harness.runner.release_run(released_spec.run_id)
        assert await harness.events.get() == ("interrupted", None)
        await harness.produce_output(spec)
        assert driver.list_calls().count("a") == 1

    run_scenario(check_release)


def test_fork_that_returns_from_its_task_does_not_continue_the_batch(run_scenario):
    def fork_and_return():
        if child_pid := os.fork():
            os.waitpid(child_pid, 0)
        return bool(child_pid)

    async def check_outputs(driver):
        harness = driver.harness
        await harness.produce_output(harness.build_spec(fork_and_return))
        specs = [harness.build_spec(fork_and_return), driver.build_spec("a")]
        assert harness.runner.execute_batch(iter(specs)) == 2
        # The fork logs that it has returned, which ends the batch in the executor too.
        kinds, values = await driver.receive_events(3)
        assert kinds == ("transferred", "interrupted", "success")
        assert deserialize_value(values[2].inline_data) is True
        assert driver.list_calls() == []

    run_scenario(check_outputs)
