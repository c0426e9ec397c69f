"""Matplotlib's backend in a notebook's tasks. As in the notebook, `show` closes the figures."""

import importlib

FigureCanvas = importlib.import_module("matplotlib.backends.backend_agg").FigureCanvasAgg


def show(*args: object, **kwargs: object) -> None:
    importlib.import_module("matplotlib.pyplot").close("all")
