"""A pytest plugin that distributes the longest tests first, by the durations of an earlier run.

`durations.json` has the seconds of each long test, and for each file the mean of its other tests.
The durations only order the tests and extend their timeouts, so the file may be out of date.
With `--max-runnable-per-core`, a test's start also waits for the machine's run queue to shorten.
"""

import collections
import itertools
import json
import os
import statistics
import time
from pathlib import Path

import pytest
from xdist.scheduler import LoadScheduling

from caravel.configuration.machine_capacity import get_cpu_capacity, get_memory_capacity
from caravel.executor.cpu_priority import SESSION_NICENESS_INTERVAL_MS, lower_session_priority

DURATIONS_PATH = Path(__file__).with_name("durations.json")
LONG_TEST_DURATION_S = 10
UNKNOWN_TEST_DURATION_S = 5
# Consecutive tests of a file stay in one process for this long, and share the module's fixtures.
MAX_BATCH_DURATION_S = 20
MEMORY_SIZE_PER_PROCESS = 2 << 30  # With its clusters.
# A host that withheld half of the CPU time has slowed a test by a factor of 7.5.
TIMEOUT_FACTOR = 30
# Linux divides the CPU time among sessions. In a common one, a test's subprocesses compete with
# all other tests for the share of one cluster. At a niceness of 0, tests would starve executors.
SESSION_NICENESS = 10
MAX_START_DELAY_S = 30
RUN_QUEUE_POLL_INTERVAL_S = 1


def get_file_name(node_id):
    return node_id.partition("::")[0]


def estimate_duration(node_id, durations):
    return durations.get(node_id, durations.get(get_file_name(node_id), UNKNOWN_TEST_DURATION_S))


def build_batches(node_ids, durations, process_count):
    """Return lists of indices into `node_ids`, in descending order of their estimated duration."""
    estimates = [estimate_duration(node_id, durations) for node_id in node_ids]
    # A small selection of tests must still occupy every process.
    max_duration_s = min(MAX_BATCH_DURATION_S, sum(estimates) / process_count / 4)
    batches = []
    for _, indices in itertools.groupby(range(len(node_ids)), lambda i: get_file_name(node_ids[i])):
        duration_s = float("inf")
        for index in indices:
            if duration_s + estimates[index] > max_duration_s:
                batches.append([])
                duration_s = 0
            batches[-1].append(index)
            duration_s += estimates[index]
    return sorted(batches, key=lambda batch: -sum(estimates[index] for index in batch))


def summarize_durations(test_durations):
    """Return the content of `durations.json` for the seconds of each node ID."""
    summary, short_durations = {}, collections.defaultdict(list)
    for node_id, duration_s in test_durations.items():
        if duration_s >= LONG_TEST_DURATION_S:
            summary[node_id] = round(duration_s)
        else:
            short_durations[get_file_name(node_id)].append(duration_s)
    for file_name, values in short_durations.items():
        summary[file_name] = round(statistics.mean(values), 2)
    return summary


class LongestFirstScheduling(LoadScheduling):
    """Sends a process the next batch when it starts the last test that it has."""

    def schedule(self):
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                return
            self.collection = next(iter(self.node2collection.values()))
            durations = json.loads(DURATIONS_PATH.read_text())
            batches = build_batches(self.collection, durations, len(self.nodes))
            self._first_indices = {index: batch[0] for batch in batches for index in batch}
            self.pending[:] = itertools.chain.from_iterable(batches)
        # A process starts a test only once it knows the next one, so it needs up to two batches.
        # The process with the longest batch gets the shortest of the second ones.
        for node in [*self.nodes, *reversed(self.nodes), *self.nodes]:
            self.check_schedule(node)

    def check_schedule(self, node, duration=0):
        if node.shutting_down:
            return
        if not self.pending:
            node.shutdown()
        elif len(self.node2pending[node]) < 2:
            _, batch = next(itertools.groupby(self.pending, self._first_indices.get))
            self._send_tests(node, len(list(batch)))


class DurationRecorder:
    def __init__(self, path):
        self._path = path
        self._test_durations = collections.Counter()

    def pytest_runtest_logreport(self, report):
        self._test_durations[report.nodeid] += report.duration

    def pytest_sessionfinish(self):
        summary = summarize_durations(self._test_durations)
        self._path.write_text(json.dumps(summary, indent=0, sort_keys=True) + "\n")


def count_runnable_threads():
    return int(Path("/proc/loadavg").read_text().split()[3].partition("/")[0])


class StartThrottle:
    """Delays the next test while the run queue is long, as it is if the host withholds CPU time.

    The delays never sum to more than the tests' durations, so no foreign load stops the suite.
    """

    def __init__(self, max_runnable_count):
        self._max_runnable_count = max_runnable_count
        self._delay_budget_s = 0

    @pytest.hookimpl(wrapper=True, tryfirst=True)  # Before pytest-timeout starts its timer.
    def pytest_runtest_protocol(self):
        while (
            self._delay_budget_s >= RUN_QUEUE_POLL_INTERVAL_S
            and count_runnable_threads() > self._max_runnable_count
        ):
            time.sleep(RUN_QUEUE_POLL_INTERVAL_S)
            self._delay_budget_s -= RUN_QUEUE_POLL_INTERVAL_S
        return (yield)

    def pytest_runtest_logreport(self, report):
        self._delay_budget_s = min(self._delay_budget_s + report.duration, MAX_START_DELAY_S)


def pytest_addoption(parser):
    # It shortens each test on a saturated machine, so `make test` sets it. It is off by default
    # because a large `-n` is the way to find races. See journal/test-reliability.md.
    parser.addoption(
        "--max-runnable-per-core",
        type=float,
        metavar="COUNT",
        help="delay the start of a test while the machine has more runnable threads per core",
    )
    parser.addoption(
        "--core-share",
        type=float,
        default=1.0,
        help="the fraction of the cores and the memory that `--numprocesses auto` uses",
    )
    parser.addoption(
        "--write-durations",
        type=Path,
        metavar="PATH",
        help="write the durations of this run to PATH, in the format of tests/durations.json",
    )


def pytest_configure(config):
    if hasattr(config, "workerinput"):
        os.setsid()
        while not lower_session_priority(os.getpid(), SESSION_NICENESS):
            time.sleep(SESSION_NICENESS_INTERVAL_MS / 1000)
    elif path := config.getoption("write_durations"):
        config.pluginmanager.register(DurationRecorder(path))
    if count := config.getoption("max_runnable_per_core"):
        config.pluginmanager.register(StartThrottle(count * os.cpu_count()))


def pytest_collection_modifyitems(config, items):
    durations = json.loads(DURATIONS_PATH.read_text())
    for item in items:
        if item.nodeid in durations and not item.get_closest_marker("timeout"):
            timeout_s = max(TIMEOUT_FACTOR * durations[item.nodeid], int(config.getini("timeout")))
            item.add_marker(pytest.mark.timeout(timeout_s))


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers(config):
    """Unlike xdist's own count, this respects the affinity and the limits of a container."""
    process_count = min(get_cpu_capacity(), get_memory_capacity() // MEMORY_SIZE_PER_PROCESS)
    return max(1, int(config.getoption("core_share") * process_count))


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_make_scheduler(config, log):
    return LongestFirstScheduling(config, log) if config.getvalue("dist") == "load" else None
