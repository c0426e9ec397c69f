"""Reused and referenced outputs, across shards, while workers and leaders are killed."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import caravel
from caravel.protocol.identifiers import get_shard_index
from tests.integration.edit_loop_tasks import (
    TILE_SIZE,
    build_total,
    build_total_after_barrier,
    compare_tiles,
    load_tile,
    pass_after_barrier,
    reverse_tile,
    take_calls,
)
from tests.support import find_paths, wait_until

NOISE_SIZE = 3_000_000


def kill_and_restart(cluster, is_selected):
    nodes = wait_until(lambda: list(filter(is_selected, cluster.list_nodes())))
    for node in nodes:
        os.kill(node.pid, signal.SIGKILL)
    for node in nodes:
        cluster.restart_node(node.name)


def test_imported_outputs_survive_deletion_and_kills(tmp_path, mocker):
    barrier_path, create_noise = tmp_path / "barrier", caravel.task(os.urandom)
    with caravel.LocalCluster(workers=2, slots=2, shards=2) as cluster, cluster.connect() as client:
        noise_runs = {}
        while len(noise_runs) < 2:
            run = client.submit([create_noise.bind(NOISE_SIZE) for _ in range(2)])
            noise_runs[get_shard_index(run.id)] = run
        noises = [run.result()[0] for run in noise_runs.values()]
        unused_digests = [run.list_tasks()[1].digest for run in noise_runs.values()]
        tile = load_tile.bind(tmp_path, 9)
        checkpoint = reverse_tile.bind(tmp_path, tile)
        (reused_run := client.submit([checkpoint, build_total.bind(tmp_path, 4)])).wait()
        take_calls(tmp_path)
        references = [run.get_output(0) for run in noise_runs.values()]
        outputs = {
            "references": references,
            "copies": pass_after_barrier.bind(barrier_path, references),
            "is_consistent": compare_tiles.bind(
                tile, pass_after_barrier.bind(barrier_path, checkpoint)
            ),
            "total": build_total_after_barrier.bind(barrier_path, tmp_path, 4, 2),
        }
        read_blob = mocker.spy(client._async_client.router.blob_client, "read_blob")
        with ThreadPoolExecutor() as pool:
            submission = pool.submit(client.submit, outputs, reuse=reused_run)
            kill_and_restart(cluster, lambda node: node.is_leader)
            run = submission.result()
        assert not read_blob.called
        stream = run.iter_completed(timeout=200)
        items = [next(stream)]
        for source_run in (reused_run, *noise_runs.values()):
            source_run.delete()
        directories = [node.directory for node in cluster.list_nodes() if node.role == "store"]
        wait_until(
            lambda: (
                not any(
                    find_paths(directory, f"*{digest}*")
                    for directory in directories
                    for digest in unused_digests
                )
            ),
            interval_s=0.2,
        )
        kill_and_restart(cluster, lambda node: node.role == "worker" or node.is_leader)
        barrier_path.touch()
        assert sorted([*items, *stream]) == [
            (("copies",), noises),
            (("is_consistent",), True),
            (("references", 0), noises[0]),
            (("references", 1), noises[1]),
            (("total",), 12 * TILE_SIZE),
        ]
        assert run.result()["references"] == noises
    assert take_calls(tmp_path).keys() == {"load_tile", "sum_tiles"}
