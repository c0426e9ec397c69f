"""Faults inside a batch of short tasks, and between an output's allocation and its write."""

import collections
import random
import signal

import pytest

import caravel
from tests.faults.harness import patches
from tests.faults.harness.executor_tasks import (
    FAILING_ACTIONS,
    build_array_tasks,
    build_short_tasks,
)
from tests.faults.harness.scenario import RUN_TIMEOUT_S

# SIGCONT has no effect. It only shows that the failpoint was reached.
SIGNAL_NAMES = ["SIGCONT", "SIGKILL", "SIGSTOP"]
DETECTOR_PATCHES = {"SIGCONT": [patches.extend_silence_limit]}


def run_with_failpoint(scenario, failpoint, signal_name, outputs):
    """Return the result, the tasks and the logs of a run beside the recorded load."""
    patches.enable_failpoint(scenario.directory, failpoint, signal.Signals[signal_name])
    with scenario.apply_load(), caravel.connect(scenario.cluster.cluster_file) as client:
        run = client.submit(outputs)
        answers = run.result(RUN_TIMEOUT_S), run.list_tasks(), run.get_logs()
        scenario.cluster.signal_nodes(scenario.cluster.list_workers(), signal.SIGCONT)
    assert patches.find_triggered_pid(scenario.directory, failpoint)
    scenario.assert_promises()
    return answers


@pytest.mark.parametrize("signal_name", SIGNAL_NAMES)
def test_batched_tasks_keep_their_own_results_failures_and_logs(start_scenario, signal_name):
    failpoint = patches.signal_during_revocation
    scenario = start_scenario(patches=[failpoint, *DETECTOR_PATCHES.get(signal_name, [])])
    outputs, expected, actions = build_short_tasks(scenario.directory, 1000, random.Random(0))
    result, tasks, logs = run_with_failpoint(scenario, failpoint, signal_name, outputs)
    assert [checksum for checksum, _ in result] == expected
    if signal_name != "SIGCONT":
        return
    counts = {number: 1 + (action in FAILING_ACTIONS) for number, action in enumerate(actions)}
    executions = (scenario.directory / "executions").read_text().split()
    assert collections.Counter(map(int, executions)) == counts
    assert collections.Counter(int(log.text) for log in logs) == {
        number: count for number, count in counts.items() if count > 1 or actions[number] == "print"
    }
    numbers = {log.task_index: int(log.text) for log in logs}
    for task in tasks:
        assert task.attempts == counts.get(numbers.get(task.index), 1)


@pytest.mark.parametrize("signal_name", SIGNAL_NAMES)
def test_executor_crash_during_a_write_loses_no_committed_output(start_scenario, signal_name):
    failpoint = patches.signal_before_output_write
    further_patches = patches.interrupt_output_writes, *DETECTOR_PATCHES.get(signal_name, [])
    scenario = start_scenario(patches=[failpoint, *further_patches])
    outputs = build_array_tasks(12, random.Random(0))
    result, tasks, _ = run_with_failpoint(scenario, failpoint, signal_name, outputs)
    assert result == caravel.run_sequential(outputs)
    assert any(task.attempts > 1 for task in tasks)
    if signal_name == "SIGCONT":
        assert not any(task.restore_count for task in tasks)
