import json
import re
import sys
import tarfile

import pytest

import caravel
from caravel.client import keyed_code
from caravel.cluster.provisioning import create_cluster, remove_cluster_directory
from caravel.configuration.cluster_file import save_cluster_config
from caravel.transport.addresses import bind_socket, join_address
from tests.fixtures import lost_outputs
from tests.fixtures import store_directory as fixture
from tests.support import REFUSAL_TIMEOUT_S

ARCHIVE_PATHS = sorted(fixture.ARCHIVE_DIRECTORY.glob("store-*.tar.xz"))
LOST_OUTPUT_ARCHIVE_PATHS = sorted(fixture.ARCHIVE_DIRECTORY.glob("lost-outputs-*.tar.xz"))


def parse_release(name):
    return tuple(map(int, re.search(r"-(\d+)\.(\d+)", name).groups()))


@pytest.fixture(params=ARCHIVE_PATHS, ids=lambda path: path.name)
def cluster(request, tmp_path):
    directory = tmp_path / "cluster"
    reservation = bind_socket("127.0.0.1:0")
    request.addfinalizer(reservation.close)
    config = create_cluster(directory, [[join_address(*reservation.getsockname())]], use_tls=False)
    if parse_release(request.param.name) >= (0, 3):
        # Since 0.3.0 the log has the replica's address, which only a higher version replaces.
        config.address_version += 1
        save_cluster_config(config, directory / "cluster.toml")
    with tarfile.open(request.param) as archive:
        # `extractall` has no `filter` parameter before Python 3.11.4.
        archive.extraction_filter = lambda member, _: member
        archive.extractall(directory / fixture.REPLICA_NAME)
    with caravel.LocalCluster(workers=1, slots=2, directory=directory) as local_cluster:
        yield local_cluster
    remove_cluster_directory(directory)


def test_an_archive_exists():
    assert ARCHIVE_PATHS


def test_store_of_a_release_serves_its_results_and_finishes_its_run(client, request, monkeypatch):
    if parse_release(request.node.name) >= (0, 6):
        # Such a key also compares the client's state, which other tests of this process change.
        monkeypatch.setattr(keyed_code._RunComparison, "iterate_differences", lambda *_: iter(()))
    # A key without a graph fingerprint matches any graph.
    has_fingerprints = parse_release(request.node.name) >= (0, 3)
    outputs = fixture.build_outputs() if has_fingerprints else fixture.bind_call(int)
    for name in ("before-snapshot", "after-snapshot"):
        run = client.submit(outputs, idempotency_key=name)
        assert run.result(timeout=60) == fixture.EXPECTED_OUTPUTS
        assert [task.name for task in run.list_tasks()] == ["len", "mul", "mul"]

    [failed_info] = client.list_runs(name_prefix="failed")
    with pytest.raises(caravel.RunFailedError, match="invalid literal") as raised:
        client.get_run(failed_info.id).result(timeout=60)
    assert isinstance(raised.value.__cause__, ValueError)

    usage, runs = client.list_usage(), client.list_runs(None)
    assert sum(row.run_count for row in usage) >= len(runs) == 5
    assert sum(row.stored_size for row in usage) > 2 * 10 * len(fixture.LITERAL)

    unfinished_run = client.get_run(client.list_runs(name_prefix="unfinished")[0].id)
    # The archives are from Python 3.11. Runs record their version since 0.2.0.
    if sys.version_info[:2] != (3, 11) and "0.1.0" not in request.node.name:
        with pytest.raises(TimeoutError, match=r"no available worker runs Python 3\.11"):
            unfinished_run.wait(timeout=REFUSAL_TIMEOUT_S)
        return
    assert unfinished_run.result(timeout=60) == fixture.EXPECTED_RESUMED_OUTPUTS
    assert unfinished_run.list_tasks()[0].restore_count == 1


@pytest.mark.parametrize(
    ("cluster", "archive_path"),
    [pytest.param(path, path, id=path.name) for path in LOST_OUTPUT_ARCHIVE_PATHS],
    indirect=["cluster"],
)
def test_lost_outputs_are_restored_in_the_format_of_their_commit(client, archive_path):
    record = json.loads(lost_outputs.get_versions_path(archive_path).read_text())
    if lost_outputs.list_versions() != record["versions"]:
        pytest.skip(f"the digests require {record['versions']}")
    run = client.get_run(record["run_id"])
    assert run.result(timeout=120) == [[2, 2]] * lost_outputs.PROGRAM.count("def create_")
    producers = [task for task in run.list_tasks() if task.name.startswith(("create_", "copy_"))]
    # 0.5.0 put eight kinds, which have unverified types, into their commits.
    inline_count = 2 * 8 if "0.5.0" in archive_path.name else 0
    expected_counts = [0] * inline_count + [1] * (len(producers) - inline_count)
    assert sorted(task.restore_count for task in producers) == expected_counts
