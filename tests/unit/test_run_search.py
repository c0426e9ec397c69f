import contextlib

import pytest

from caravel.protocol.client_messages import ListRuns, RunInfo, RunStatus
from caravel.store.history import database
from caravel.store.history.run_history import matches_query

NAMES = ["Flood RHÔNE", "100% crop_map", "cropXmap", "Волга [1]*", "back\\slash", None]
INFOS = [
    RunInfo(
        f"{index:08x}".ljust(28, "a"),
        name,
        f"User{index}",
        0,
        RunStatus.COMPLETED,
        1,
        1,
        5.0,
        6.0,
        None,
        [],
    )
    for index, name in enumerate(NAMES)
]


@pytest.fixture(scope="module")
def connection(tmp_path_factory):
    database.prepare_database(path := tmp_path_factory.mktemp("search") / "history.sqlite")
    rows = {info.id: database.RunRow(1, info, set(), info.id.encode(), b"", b"") for info in INFOS}
    with contextlib.closing(database.connect_database(path)) as opened_connection:
        database.write_changes(opened_connection, database.ChangeSet(1, rows))
        yield opened_connection


@pytest.mark.parametrize("status", [None, RunStatus.COMPLETED])
@pytest.mark.parametrize(
    ("text", "expected_indices"),
    [
        ("LOOD", [0]),
        ("d rhône", [0]),
        ("%", [1]),
        ("P_M", [1]),
        ("вОЛГА [1]*", [3]),
        ("в*", []),
        ("\\", [4]),
        ("SER5", [5]),
        ("00000002A", [2]),
        ("0000", []),
    ],
)
def test_file_and_memory_find_the_same_runs(connection, text, expected_indices, status):
    query = ListRuns(10, status=status, search=text)
    expected_ids = [INFOS[index].id for index in expected_indices]
    assert [info.id for info in INFOS if matches_query(info, query)] == expected_ids
    assert [row.decode() for row in database.read_run_infos(connection, query, 10)] == expected_ids


def test_pages_of_matching_users_split_equal_submission_times(connection):
    query = ListRuns(2, submitted_before=5.0, before_run_id=INFOS[4].id, search="user")
    rows = database.read_run_infos(connection, query, 2)
    assert {row.decode() for row in rows} == {INFOS[2].id, INFOS[3].id}
