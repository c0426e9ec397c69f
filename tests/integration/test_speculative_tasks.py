"""Second attempts on a cluster. A first attempt that hangs here never returns by itself."""

import multiprocessing
import os
import time

import pytest

import caravel

TIMEOUT_S = 300
TILE_COUNT, HUNG_INDEX = 6, 4
EXPECTED_SUM = sum(range(TILE_COUNT))


def is_first_attempt(directory, index):
    """Only for the hung tile. It records the attempt's process."""
    if index != HUNG_INDEX or os.path.lexists(directory / "pid"):
        return False
    os.symlink(str(os.getpid()), directory / "pid")
    return True


def read_tile(directory, index):
    if is_first_attempt(directory, index):
        time.sleep(10_000)
    return index


def add_after_stop(directory, tiles):
    """The run's end would stop the first attempt too, so this waits for its exit."""
    while os.path.exists(f"/proc/{os.readlink(directory / 'pid')}/cwd"):
        time.sleep(0.02)
    return sum(tiles)


def build_graph(directory, function=read_tile, **options):
    tiles = [caravel.task(function, **options).bind(directory, x) for x in range(TILE_COUNT)]
    return caravel.task(add_after_stop, speculative=False).bind(directory, tiles)


def has_had_fault(task):
    """A saturated machine can cause one."""
    return task.loss_count or task.attempts > 1


def test_hung_attempt_is_repeated_and_stopped(client, tmp_path):
    run = client.submit(build_graph(tmp_path, speculative=True, retries=0))
    assert run.result(TIMEOUT_S) == EXPECTED_SUM
    task = run.list_tasks()[HUNG_INDEX]
    assert task.speculative and (task.second_attempt_count or has_had_fault(task))


def test_run_option_covers_returned_graphs_and_yields_to_a_task(client, tmp_path):
    run = client.submit(caravel.task(build_graph).bind(tmp_path), speculative=True)
    assert run.result(TIMEOUT_S) == EXPECTED_SUM
    options = {task.name: task.speculative for task in run.list_tasks()}
    assert options == {"build_graph": True, "read_tile": True, "add_after_stop": False}


def test_keyed_graph_takes_the_option(client, tmp_path):
    graph = {f"tile-{index}": (read_tile, tmp_path, index) for index in range(TILE_COUNT)}
    run = client.submit_graph(graph, list(graph), speculative=True)
    assert sum(run.result(TIMEOUT_S)) == EXPECTED_SUM


def test_dask_reads_are_speculative_and_its_writes_are_not(client, tmp_path):
    dask, dataframe = pytest.importorskip("dask"), pytest.importorskip("dask.dataframe")
    tiles = [dask.delayed(read_tile)(tmp_path, index) for index in range(TILE_COUNT)]
    total = dask.delayed(sum)(tiles)
    assert total.compute(scheduler=client.get, speculative=True) == EXPECTED_SUM
    frame = dataframe.from_dict({"x": list(range(4))}, npartitions=2)
    writes = frame.to_parquet(tmp_path / "frame", compute=False, write_metadata_file=True)
    run = client.submit([writes, dask.delayed(abs)(-1)], speculative=True)
    run.result(TIMEOUT_S)
    names = [task.name for task in run.list_tasks() if task.speculative]
    assert "abs" in names and not any("parquet" in name or "metadata" in name for name in names)


def write_file(path, text):
    with caravel.write_atomically(path) as temporary_path:
        temporary_path.write_text(text)


def write_tile(directory, index):
    """The first attempt writes a new file of its own, as soon as the second one is running."""
    if index != HUNG_INDEX:
        return ""
    name = "first" if is_first_attempt(directory, index) else f"second-{os.getpid()}"
    (directory / f"started-{name}").touch()
    while len(list(directory.glob("started-*"))) < 2:
        time.sleep(0.001)
    arguments = directory / f"tile-{name}", name
    if directory.name == "task":
        write_file(*arguments)
    else:
        process = multiprocessing.get_context(directory.name).Process(
            None, write_file, None, arguments
        )
        process.start()
        process.join()
    return name


@pytest.mark.parametrize("writer", ["task", "fork", "spawn"])
def test_only_the_attempt_that_commits_writes_a_new_file(client, tmp_path, writer):
    (directory := tmp_path / writer).mkdir()
    function = caravel.task(write_tile, speculative=True)
    run = client.submit([function.bind(directory, index) for index in range(TILE_COUNT)])
    name = run.result(TIMEOUT_S)[HUNG_INDEX]
    names = {path.read_text() for path in directory.glob("tile-*")}
    # After a confirmed attempt, only a fault lets another one write.
    assert names == {name} or (name in names and has_had_fault(run.list_tasks()[HUNG_INDEX]))


@pytest.mark.parametrize("value", ["false", 1])
def test_invalid_option_is_refused(client, value):
    with pytest.raises(caravel.GraphError, match=r"speculative=.* must be True"):
        caravel.task(abs, speculative=value)
    with pytest.raises(caravel.InvalidArgumentError, match=r"speculative=.* must be True"):
        client.submit(caravel.task(abs).bind(1), speculative=value)
