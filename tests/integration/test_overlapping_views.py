"""Rolling windows and broadcasts cross a cluster at the size of their distinct elements."""

import numpy as np
import pandas as pd
import pytest
from numpy.lib.stride_tricks import sliding_window_view

import caravel
from caravel.graph.compiler import compile_outputs

VIEW_BUILDERS = {
    "window": lambda: sliding_window_view(np.arange(10**5), 100),
    "broadcast": lambda: np.broadcast_to(np.arange(100), (10**5 - 99, 100)),
}


@caravel.task
def describe_view(views):
    return int(views["red"].sum()), views["red"].strides, views["red"].flags.writeable


@caravel.task
def pass_on(value):
    return caravel.task(len).bind(value)


@pytest.mark.parametrize("name", VIEW_BUILDERS)
def test_output_and_argument_stay_views(client, name):
    view = VIEW_BUILDERS[name]()
    nodes = describe_view.map([{"red": caravel.task(VIEW_BUILDERS[name]).bind()}, {"red": view}])
    expected = [(int(view.sum()), view.strides, False)] * 2
    run = client.submit(nodes)
    assert run.result(60) == caravel.run_sequential(nodes) == expected
    assert max(task.size for task in run.list_tasks()) < 10**6


@pytest.mark.parametrize(
    "build_view",
    [
        lambda series: sliding_window_view(series, 300),
        lambda series: sliding_window_view(series[::2], 300),
        lambda series: np.broadcast_to(series, (300, len(series))),
    ],
)
def test_view_in_the_state_of_a_function_stays_a_view(client, build_view):
    series = np.arange(10**5)
    view = build_view(series)
    read_row = caravel.task(lambda index: (int(view[index].sum()), view.flags.writeable))
    expected, nodes = [], []
    for index in range(6):
        series[200] += index // 3
        nodes.append(read_row.bind(index))
        expected.append((int(view[index].sum()), False))
    assert sum(map(len, compile_outputs(nodes).stored_blobs.values())) < 5 * series.nbytes
    assert client.submit(nodes).result(60) == expected


@pytest.mark.parametrize(
    "create_value",
    [VIEW_BUILDERS["window"], lambda: pd.Series(np.arange(10**5 - 99), dtype="Int64").shift()],
)
def test_returned_graph_reads_an_unchanged_input_in_place(client, create_value):
    run = client.submit(pass_on.bind(caravel.task(create_value).bind()))
    assert run.result(60) == 10**5 - 99
    assert 0 in run.list_tasks()[-1].inputs


@caravel.task(retries=0)
def count_pixel(counts, is_copied):
    counts = counts.copy() if is_copied else counts
    np.add.at(counts, (0, 0), 1)
    return int(counts.sum())


@pytest.mark.parametrize("is_output", [False, True])
@pytest.mark.parametrize("row_length", [300, 300_000])
def test_scatter_into_a_broadcast_fails(client, is_output, row_length):
    """NumPy permits this write, although the view is read-only."""

    def build_counts():
        return np.broadcast_to(np.zeros(row_length, int), (40, row_length))

    counts = caravel.task(build_counts).bind() if is_output else build_counts()
    assert client.submit([count_pixel.bind(counts, True) for _ in range(6)]).result(120) == [1] * 6
    with pytest.raises(caravel.RunFailedError, match=r"as a broadcast does|read-only"):
        client.submit(count_pixel.bind(counts, False)).result(120)
