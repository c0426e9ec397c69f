"""Matplotlib: transforms, `rcParams`, colormaps and open figures."""

from typing import Any

from caravel.serialization.adapters.interface import LibraryAdapter
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL


def _reduce_plot_transform(transform: Any) -> Any:
    """Matplotlib keys the parents of a transform by their addresses, which a load never uses."""
    constructor, arguments, state, *_ = transform.__reduce_ex__(PICKLE_PROTOCOL)
    return constructor, arguments, state | {"_parents": dict(enumerate(state["_parents"].values()))}


ADAPTER = LibraryAdapter(
    stable_reducers={"matplotlib.transforms:TransformNode": _reduce_plot_transform},
    stable_reducers_0_4={"matplotlib.transforms:TransformNode": _reduce_plot_transform},
    copy_conditions={"Animation": lambda _: True, "TimerBase": lambda _: True},
)
