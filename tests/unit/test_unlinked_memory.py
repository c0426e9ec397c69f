"""The guard of memory that an argument shares with globals."""

import numpy as np

import caravel
from caravel.serialization.arguments import unlinked_memory


def test_base_of_many_global_views_is_tested_once(mocker):
    base = np.zeros((200, 2))
    rows = list(base)
    search = mocker.spy(unlinked_memory, "reduce_global_view")
    node = caravel.task(lambda window: float(window.sum() + rows[0].sum())).bind(base)
    assert 1 <= search.call_count <= 2
    assert caravel.run_sequential(node) == 0
