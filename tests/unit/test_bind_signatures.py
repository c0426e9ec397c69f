import functools
import itertools

import pytest

import caravel


def scale_tile(tile, /, factor=1, *, band):
    pass


def collect_options(tile, /, *others, **options):
    pass


@functools.wraps(scale_tile)
def supply_band(*args, **kwargs):
    pass


class Model:
    def predict(self, tile):
        pass


@pytest.mark.parametrize(
    "function",
    [
        scale_tile,
        collect_options,
        supply_band,
        Model().predict,
        functools.partial(scale_tile, 1, band=2),
    ],
)
def test_bind_refuses_exactly_the_arguments_that_a_call_refuses(function):
    task = caravel.task(function)
    for count, names in itertools.product(range(4), ["", "band", "tile", "factor band", "bnad"]):
        args, kwargs = range(count), dict.fromkeys(names.split())
        try:
            function(*args, **kwargs)
        except TypeError:
            with pytest.raises(caravel.SignatureError, match=f"cannot bind {task.name}"):
                task.bind(*args, **kwargs)
        else:
            task.bind(*args, **kwargs)


def test_error_is_a_type_error_that_shows_the_parameters():
    with pytest.raises(TypeError, match=r"\(tile, /, factor=\.\.\., \*, band\): missing .*'band'"):
        caravel.task(scale_tile).bind(1)
