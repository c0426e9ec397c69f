"""`Run.get_output` and `Run.iter_completed`."""

import asyncio
import dataclasses
import json

import pytest

import caravel
from tests.integration.edit_loop_tasks import (
    TILE_SIZE,
    build_tiles,
    build_total,
    load_tile,
    pass_after_barrier,
    sum_tiles,
    take_calls,
)
from tests.support import run_caravel


def test_output_nodes_follow_paths_without_a_download(client, tmp_path, mocker):
    details = caravel.task(dict).bind(bands=[4, 8])
    outputs = {"tiles": build_tiles(tmp_path, 3), "total": build_total.bind(tmp_path, 2)}
    run = client.submit(outputs | {"details": details})
    result = run.result()
    take_calls(tmp_path)
    assert client.submit(run.get_output()).result() == result
    assert client.submit(run.get_output("tiles", -1)).result() == result["tiles"][2]
    total = sum_tiles.bind(tmp_path, run.get_output("tiles"), run.get_output("details", "bands", 1))
    assert caravel.run_sequential(total) == 24 * TILE_SIZE
    read_blob = mocker.patch("caravel.store_client.blobs.client.BlobClient.read_blob")
    assert client.submit([total, run.get_output("total")]).result() == [24 * TILE_SIZE, TILE_SIZE]
    assert not read_blob.called and take_calls(tmp_path) == {"sum_tiles": 2}
    with pytest.raises(KeyError, match=r"path=\('tiles', 3\)"):
        run.get_output("tiles", 3)
    run.delete()
    with pytest.raises(caravel.RunNotFoundError, match="deleted"):
        client.submit(total)


def test_class_of_an_output_is_sent_with_its_reader(client):
    @dataclasses.dataclass
    class Tile:
        value: int

        def get_double(self):
            return 2 * self.value

    (run := client.submit(caravel.task(lambda: Tile(21)).bind())).wait()
    reader = caravel.task(lambda tile: tile.get_double()).bind(run.get_output())
    assert client.submit(reader, environment_variables={"NEW_EXECUTOR": "1"}).result() == 42


def test_outputs_arrive_while_the_run_continues(cluster, client, tmp_path):
    barrier_path, total = tmp_path / "barrier", build_total.bind(tmp_path, 2)
    slow = pass_after_barrier.bind(barrier_path, 5)
    run = client.submit({"slow": slow, "fast": [load_tile.bind(tmp_path, 1), total, total]})
    outputs = run.iter_completed()
    assert dict(next(outputs) for _ in range(3)) == {
        ("fast", 0): b"\1" * TILE_SIZE,
        ("fast", 1): TILE_SIZE,
        ("fast", 2): TILE_SIZE,
    }
    with pytest.raises(caravel.RunStateError, match="running"):
        run.get_output("fast")
    with pytest.raises(TimeoutError):
        list(run.iter_completed(timeout=0.05))
    barrier_path.touch()
    assert list(outputs) == [(("slow",), 5)]
    assert list(client.submit(slow).iter_completed()) == [((), 5)]
    arguments = client.submit({"a": [slow]}).id, "--cluster", str(cluster.cluster_file)
    line = run_caravel("result", *arguments, "--follow", "--json").stdout
    assert json.loads(line) == {"path": ["a", 0], "value": 5}


def test_failed_run_gives_its_outputs_and_then_raises(cluster):
    parse_integer = caravel.task(int, retries=0)

    async def read_outputs():
        async with caravel.connect_async(cluster.cluster_file) as client:
            run = await client.submit(list(map(parse_integer.bind, "1x3")), finish_branches=True)
            outputs = {}
            with pytest.raises(caravel.RunFailedError, match="'x'"):
                async for path, value in run.iter_completed():
                    outputs[path] = value
            assert outputs == {(0,): 1, (2,): 3}
            with pytest.raises(caravel.RunFailedError):
                await run.get_output()
            assert await (await client.submit(await run.get_output(2))).result() == 3
            assert await run.replay_task(0) == 1
            assert [item.task_index for item in await run.list_failures()] == [1]
            assert [log async for log in run.iter_logs()] == []

    asyncio.run(read_outputs())


@pytest.mark.parametrize("is_held", [False, True])
def test_sequential_run_reads_no_output_of_a_deleted_run(client, is_held):
    (run := client.submit(caravel.task(bytes).bind(100_000))).wait(60)
    node = caravel.task(len).bind(run.get_output())
    assert caravel.run_sequential(node) == 100_000
    if is_held:
        client.submit(node).wait(60)
    run.delete()
    with pytest.raises(caravel.RunNotFoundError):
        caravel.run_sequential(node)
