"""A write to an array reaches whatever shares its memory, or is refused."""

import copy
import types

import numpy as np
import pandas as pd
import pytest

import caravel

VIEW_BUILDERS = {
    "rows": lambda image: [image, image[0], image[1]],
    "view_first": lambda image: [image[::-1, 1::2], image],
    "fortran": lambda image: [image.T, image[2:]],
    "no_base": lambda image: [image[:3], image[2:]],
    "other_dtype": lambda image: [image, image.view("u1")[1]],
    "windows": lambda image: [image, np.lib.stride_tricks.sliding_window_view(image, (2, 2))],
    "fields": lambda image: [(rows := image.view("f8,f8"))["f1"], rows],
    "columns": lambda image: [image[:, 0], image[:, 1]],
    "masked": lambda image: [np.ma.MaskedArray(image), image[0]],
    "sparse": lambda image: [(scene := np.tile(image, 100))[:, 0], scene[1:, 0]],
}


def write_first_view(views):
    views[0][...] = -1
    return [view.tolist() for view in views]


def create_image():
    return np.arange(24.0).reshape(4, 6)


@pytest.mark.parametrize("holder", ["argument", "closure", "output"])
def test_views_in_one_value_stay_views(compute_outputs, holder):
    def bind_write(build_views):
        views = build_views(create_image())
        if holder == "closure":
            return caravel.task(lambda: write_first_view(views)).bind()
        if holder == "output":
            views = caravel.task(lambda: build_views(create_image())).bind()
        return caravel.task(write_first_view).bind(views)

    actual = compute_outputs({name: bind_write(item) for name, item in VIEW_BUILDERS.items()})
    assert actual == {
        name: write_first_view(item(create_image())) for name, item in VIEW_BUILDERS.items()
    }


@pytest.mark.parametrize("holder", ["argument", "closure"])
def test_views_in_a_long_list_stay_views(compute_outputs, holder):
    scene = types.SimpleNamespace(image=np.zeros((1100, 2)), rows=[0] * 1100)

    def write_image(scene):
        scene.image[...] = 1
        return np.sum(scene.rows[-1])

    function, arguments = write_image, [scene]
    if holder == "closure":
        function, arguments = lambda: write_image(scene), []
    nodes = [caravel.task(function).bind(*arguments) for _ in range(3)]
    scene.rows[:] = scene.image
    nodes += [caravel.task(function).bind(*arguments) for _ in range(3)]
    assert compute_outputs(nodes) == [0] * 3 + [2] * 3


def test_record_argument_is_writable(compute_outputs):
    def increment_area(record):
        record["area"] += 1
        return record["area"]

    record = np.zeros(2, [("area", float)])[0]
    assert compute_outputs(caravel.task(increment_area).bind(record)) == 1


def test_gap_between_views_is_not_copied(compute_outputs):
    image = create_image()
    read_base = caravel.task(lambda views: views[0].base.view(float).tolist())
    assert 5 not in compute_outputs(read_base.bind([image[:, :3], image[:, 1:4]]))


def test_dataframes_that_share_memory_stay_independent(compute_outputs):
    def create_frames():
        frame = pd.DataFrame({"area": [1.0, 2.0], "count": pd.array([1, None])})
        return [frame, frame.rename(index=str), frame["area"]]

    def write_first_frame(frames):
        frames[0].iloc[0] = 7
        return [item.iloc[0].tolist() for item in frames]

    node = caravel.task(write_first_frame).bind(caravel.task(create_frames).bind())
    assert compute_outputs(node) == write_first_frame(create_frames())


def test_array_in_two_arguments_is_one_array(compute_outputs):
    def clear_and_sum(scene, image):
        scene.image[0] = 0
        return image.sum()

    image = np.ones((100, 100))
    node = caravel.task(clear_and_sum).bind(types.SimpleNamespace(image=image), image)
    assert compute_outputs(node) == 9900


@pytest.mark.parametrize(
    "holder", ["arguments", "parts", "list", "objects", "matrix", "closure", "sparse"]
)
def test_write_to_a_view_that_is_copied_apart_is_refused(compute_outputs, holder):
    image = np.ones((100, 100))
    row, objects, scene = image[0], np.ones(3, object), np.ones((400, 400))

    def bind_call(use_array):
        function, *arguments = {
            "arguments": (lambda first, _: use_array(first), image, image[0]),
            "parts": (lambda item, _: use_array(item.row), types.SimpleNamespace(row=row), image),
            "list": (lambda rows, _: use_array(rows[0]), [*image, *image], image),
            "objects": (lambda items: use_array(items[0]), [objects, objects[1:]]),
            "matrix": (lambda items: use_array(items[0]), [image.view(np.matrix), image[0]]),
            "closure": (lambda array: use_array(array) * row[0], image),
            "sparse": (lambda items: use_array(items[0]), [scene[:, 0], scene[0]]),
        }[holder]
        return caravel.task(function).bind(*arguments)

    assert compute_outputs(bind_call(np.max)) == 1
    with pytest.raises(caravel.CaravelError, match="shares its memory"):
        compute_outputs(bind_call(lambda array: array.fill(0)))


@pytest.mark.parametrize("order", "CF")
def test_argument_that_views_a_global_stays_a_view(compute_outputs, order):
    image = np.array(create_image(), order=order)

    def write_both(views, whole):
        image[1] = -1
        views[0][0] = -2
        return whole is image, [item.tolist() for item in (image, *views)]

    arguments = [image[:, 1], image[1:, ::-2], np.broadcast_to(image[1], (2, 6))], image
    actual = compute_outputs([caravel.task(write_both).bind(*arguments) for _ in range(12)])
    assert actual == [write_both(*arguments)] * 12


def test_separate_views_in_two_arguments_are_writable(compute_outputs):
    image = create_image()
    node = caravel.task(lambda *views: write_first_view(views)).bind(image[:, 0], image[:, 1])
    assert compute_outputs(node) == write_first_view([image[:, 0], image[:, 1]])


@pytest.mark.parametrize("wrap_map", [lambda x: x, np.asarray, lambda x: {"rows": x[1:]}])
def test_writable_map_in_an_argument_is_refused(client, tmp_path, wrap_map):
    np.save(path := tmp_path / "image.npy", create_image())
    with pytest.raises(caravel.SerializationError, match="writable memory map"):
        client.submit(caravel.task(len).bind(wrap_map(np.load(path, "r+"))))
    nodes = [caravel.task(len).bind(wrap_map(np.load(path, mode))) for mode in "rc"]
    assert client.submit(nodes).result(60) == [len(wrap_map(create_image()))] * 2


def test_write_to_a_map_in_an_output_is_refused(compute_outputs, tmp_path):
    np.save(path := tmp_path / "image.npy", create_image())
    image = caravel.task(np.load).bind(path, "r+")
    assert compute_outputs(caravel.task(np.sum).bind(image)) == create_image().sum()
    write_views = caravel.task(write_first_view)
    assert compute_outputs(write_views.bind([caravel.task(copy.copy).bind(image)]))[0][0][0] == -1
    for node in image, image[0]:
        with pytest.raises(caravel.CaravelError, match="writable memory map"):
            compute_outputs(write_views.bind([node]))
