import io

import numpy as np
import pyarrow as pa
import pytest
from scipy.spatial import KDTree

from tests.value_recipes import copy_value, serialize_to_bytes

TENSOR_BUILDERS = {
    "plain": lambda torch: torch.ones(5000),
    "bfloat16": lambda torch: torch.arange(9, dtype=torch.bfloat16),
    "uint16": lambda torch: torch.ones(9, dtype=torch.uint16),
    "empty": lambda torch: torch.ones(0, 3),
    "transposed": lambda torch: torch.arange(12).reshape(3, 4).T,
    "slice": lambda torch: torch.rand(100)[10:20:2].fill_(1),
    "conjugate": lambda torch: torch.full((4,), 1j)[:2].conj(),
    "gradient": lambda torch: torch.ones(9, requires_grad=True)[:3],
    "parameter": lambda torch: torch.nn.Parameter(torch.ones(3)),
    "sparse": lambda torch: torch.eye(3).to_sparse(),
}


@pytest.mark.parametrize("name", TENSOR_BUILDERS)
def test_equal_tensors_have_equal_bytes(name):
    torch = pytest.importorskip("torch")
    first, second = (TENSOR_BUILDERS[name](torch) for _ in range(2))
    assert serialize_to_bytes(first) == serialize_to_bytes(second)
    copy = copy_value(first)
    torch.testing.assert_close(copy, first, rtol=0, atol=0)
    assert (type(copy), copy.requires_grad) == (type(first), first.requires_grad)


def test_loaded_tensor_is_resizable():
    torch = pytest.importorskip("torch")
    assert copy_value(torch.ones(5000)).resize_(9000)[:5000].sum() == 5000


def test_equal_kd_trees_have_equal_bytes():
    points = np.random.default_rng(0).random((500, 2))
    first, second = KDTree(points), KDTree(points)
    assert serialize_to_bytes(first) == serialize_to_bytes(second)
    for tree in (first, copy_value(first)):
        assert tree.query(points)[1].tolist() == list(range(500))


def test_arrow_array_omits_unused_parts_of_its_buffers():
    first, second = (pa.array(["wheat", None, suffix]).slice(0, 2) for suffix in "ab")
    assert serialize_to_bytes(first) == serialize_to_bytes(second)
    assert copy_value(first).to_pylist() == ["wheat", None]


def test_equal_figures_have_equal_bytes():
    figures = [pytest.importorskip("matplotlib.figure").Figure() for _ in range(2)]
    for figure in figures:
        figure.subplots().plot([1, 3, 2])
    assert serialize_to_bytes(figures[0]) == serialize_to_bytes(figures[1])
    images = [io.BytesIO(), io.BytesIO()]
    for figure, image in zip((copy_value(figures[0]), figures[1]), images, strict=True):
        figure.axes[0].set_xlim(0, 9)
        figure.savefig(image, format="raw")
    assert images[0].getvalue() == images[1].getvalue()
