"""The checker reports each kind of violation when a real, correct history is modified."""

import copy
import json

import pytest

from tests.faults.harness.checker import check_history
from tests.faults.harness.graphs import Graph, Task
from tests.faults.harness.promises import RunHistory, check_log_order
from tests.faults.harness.recording_client import RecordingClient
from tests.faults.harness.records import CLUSTER_KEY, append_record
from tests.faults.harness.values import CORRUPT_TOKEN, decode_value, encode_value


@pytest.fixture(scope="module")
def correct_records(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("records")
    graph = Graph([Task([], 0, function="compute_nondeterministic"), Task([0])], "inline")
    client = RecordingClient(cluster.cluster_file, directory)
    client.read_final_state(graph.key, client.submit_graph(graph)["run_id"], timeout_s=60)
    client.close()
    lines = "".join(path.read_text() for path in directory.iterdir()).strip().splitlines()
    return [json.loads(line.partition(" ")[2]) | {"key": graph.key} for line in lines]


@pytest.mark.parametrize(
    ("record_type", "changes", "expected_promises"),
    [
        ("status", {}, set()),
        ("submit", {"run_id": "another"}, {"P1"}),
        ("tasks", {"error": "RunNotFoundError", "message": ""}, {"P1"}),
        ("tasks", {"error": "KeyError", "message": ""}, {"error"}),
        ("tasks", {"type": "timeout", "request": {"type": "wait"}, "timeout_s": 1}, {"P1"}),
        ("tasks", {"type": "timeout", "request": {"type": "result"}, "timeout_s": 1}, {"P4"}),
        ("execution", {}, {"exactly-once"}),
        ("execution", {"inputs": ["another"]}, {"P2", "P3", "exactly-once"}),
        ("result", {"outputs": [["another", CORRUPT_TOKEN, []]]}, {"P2", "P3", "P4"}),
        ("status", {"status": "running"}, {"P4"}),
        ("status", {"committed_count": 1}, {"P4"}),
        ("status", {"status": "failed", "failure": ["worker_loss", "", ""]}, {"P4", "failure"}),
    ],
)
def test_modified_later_record(correct_records, tmp_path, record_type, changes, expected_promises):
    original = [record for record in correct_records if record["type"] == record_type][-1]
    later_record = original | {"start": 1e12, "end": 1e12 + 1} | changes
    assert find_violations(tmp_path, [*correct_records, later_record]) == expected_promises


def test_result_of_another_nonce(correct_records, tmp_path):
    records = copy.deepcopy(correct_records)
    ((_, _, provenance),) = next(item["outputs"] for item in records if item["type"] == "result")
    provenance[0][1] += 1
    assert find_violations(tmp_path, records) == {"P2"}


def test_join_may_wait_only_for_a_lost_input_of_a_failed_run(start_scenario):
    scenario = start_scenario(workers=1)
    cluster = scenario.cluster
    scenario.release_barrier("lost")
    run = scenario.submit_graph(
        Graph([Task([], barrier="lost"), Task([], 0, barrier="last"), Task([0, 1])])
    )
    scenario.wait_for_commits(run, 1)
    (scenario.directory / "lost").unlink()
    cluster.stop_nodes(cluster.list_workers())
    cluster.start_nodes(cluster.list_workers())
    scenario.release_barrier("last")
    scenario.wait_for_commits(run, 2)
    scenario.client.cancel_run(*run)
    scenario.assert_promises()
    record = scenario.client.read_tasks(*run)
    producer_ids = {worker_id for _, worker_id in record["large_output_producers"]}
    for status, changes, released_ids in [
        ("completed", {}, producer_ids),
        ("failed", {"large_output_producers": []}, producer_ids),
        ("failed", {}, set()),
    ]:
        records = [record | changes, {"type": "wait", "status": status}]
        history = RunHistory(records, [], released_ids)
        assert any("index=2 has ready_index=None" in text for _, text in check_log_order(history))


@pytest.mark.parametrize(
    ("fault_intervals", "is_late"),
    [
        ([], True),
        ([(5, 55)], False),
        ([(5, 20)], True),
        ([(30, 99)], True),
        ([(9, 55), (20, 21)], False),
    ],
)
def test_run_of_a_minute_is_late_unless_faults_cover_it(
    correct_records, tmp_path, fault_intervals, is_late
):
    finished_at = next(item["finished_at"] for item in correct_records if item.get("finished_at"))
    submitted_at = finished_at - 60
    for record in correct_records:
        append_record(tmp_path, "clients", record["key"], record | {"unix_time": submitted_at})
    for start, end in fault_intervals:
        fault = {"type": "fault", "name": "pause", "unix_time": submitted_at + start}
        append_record(tmp_path, "clients", CLUSTER_KEY, fault | {"start": start, "end": end})
    assert set(check_history([tmp_path], time_margin_s=10).violations) == (
        {"time"} if is_late else set()
    )


def test_traceback_in_a_node_log(correct_records, tmp_path):
    (tmp_path / "logs").mkdir()
    (tmp_path / "logs" / "worker-0.log").write_text("Traceback (most recent call last):\n")
    assert find_violations(tmp_path, correct_records) == {"traceback"}


@pytest.mark.parametrize("outcome", [{}, {"error": "RunNotFoundError"}])
def test_only_a_deletion_that_finds_its_run_excuses_a_missing_run(outcome):
    submit = {"type": "submit", "graph": None, "run_id": "run", "unix_time": 0}
    deletion = {"type": "delete", "clock": "client", "start": 1, "end": 2, **outcome}
    run = RunHistory([submit, deletion], [], set())
    assert run.may_be_deleted({"clock": "client", "start": 3, "end": 4}) == (not outcome)


def test_empty_history_is_not_a_success(tmp_path):
    assert find_violations(tmp_path, []) == {"harness"}


def test_one_wrong_payload_byte_changes_the_token():
    value = bytearray(encode_value("00" * 8, [(1, 2)], payload_size=10_000))
    assert decode_value(bytes(value)) == ("00" * 8, [(1, 2)])
    value[9_000] ^= 1
    assert decode_value(bytes(value))[0] == CORRUPT_TOKEN


def find_violations(directory, records):
    for record in records:
        append_record(directory, "clients", record["key"], record)
    return set(check_history([directory], expects_single_execution=True).violations)
