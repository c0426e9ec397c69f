"""A restricted load returns data as an ordinary one does, and refuses whatever could run code."""

import collections
import contextlib
import dataclasses
import enum
import functools
import itertools
import marshal
import operator
import pathlib
import pickle
import subprocess
import sys
import types
import typing
import uuid

import numpy as np
import pytest

from caravel.serialization.adapters.torch_tensors import set_autograd_state
from caravel.serialization.memory.arrays import build_array, build_transposed_array
from caravel.serialization.pickle_digests import PickleHasher
from caravel.serialization.pickling.columns import load_dict_items
from caravel.serialization.pickling.exceptions import PortableException
from caravel.serialization.pickling.instances import create_object, fill_object, set_raw_attributes
from caravel.serialization.pickling.reducers import _create_code
from caravel.serialization.restricted.file_handles import load_without_file_handles
from caravel.serialization.restricted.loader import load_restricted_value
from caravel.serialization.restricted.placeholders import RestrictedValueError
from caravel.serialization.values import deserialize_value, serialize_value
from tests.unit.data_samples import SAMPLE_BUILDERS


class Band(enum.Enum):
    RED = 1


class Point(typing.NamedTuple):
    x: int


@dataclasses.dataclass
class Tile:
    band: Band
    children: list


@dataclasses.dataclass(frozen=True, slots=True)
class TileKey:
    index: int


class ScratchFile:
    def __del__(self):
        pass


class Command:
    def __call__(self):
        pass


def serialize(value):
    return b"".join(serialize_value(value))


def serialize_reduction(value):
    return b"\x02" + pickle.dumps(value, 5)


class _Call:
    def __init__(self, *reduction):
        self.reduction = reduction

    def __reduce__(self):
        return self.reduction


@pytest.mark.parametrize("build_values", SAMPLE_BUILDERS)
def test_data_loads_as_without_restrictions(build_values):
    for data in map(serialize, build_values()):
        value, expected = load_restricted_value(data), deserialize_value(data)
        assert type(value) is type(expected)
        assert serialize(value) == serialize(expected)


def test_record_array_keeps_its_class_before_its_module_is_imported(monkeypatch):
    monkeypatch.delitem(sys.modules, "numpy.rec", raising=False)
    assert type(deserialize_value(serialize(np.zeros(1, "i4,f8").view(np.recarray)))) is np.recarray


def test_data_classes_of_the_reader_load():
    value = [Tile(Band.RED, []), TileKey(1), Point(1), list(map(Point, range(99)))]
    assert load_restricted_value(serialize(value)) == value
    value[0].children.append(value[0])
    tile = load_restricted_value(serialize(value[0]))
    assert tile.children[0] is tile


def build_unsafe_values(path):
    touch = _Call(pathlib.Path.touch, (path,))
    inner_pickle = pickle.dumps(touch)
    object_state = 3, "|", None, None, None, -1, -1, 0
    return {
        "function": touch,
        "getattr": _Call(getattr, (path, "touch")),
        "method caller": _Call(operator.methodcaller, ("touch",)),
        "partial": functools.partial(len),
        "inner pickle": _Call(pickle.loads, (inner_pickle,)),
        "lazy inner pickle": _Call(map, (pickle.loads, [inner_pickle])),
        "lazy call": _Call(itertools.starmap, (pickle.loads, [(inner_pickle,)])),
        "factory": _Call(collections.defaultdict, (pickle.loads,)),
        "guarded item": [pickle.loads],
        "guarded tuple": [(1, (pickle.loads,))],
        "guarded value": {"a": getattr},
        "guarded result": pickle.loads,
        "code": _Call(marshal.loads, (marshal.dumps([serialize.__code__], 2),)),
        "class": _Call(type, ("Name", (), {})),
        "finalizer": ScratchFile(),
        "callable instance": Command(),
        "constructor": _Call(Tile, (1, 2)),
        "class attribute": _Call(set_raw_attributes, (uuid.UUID, {"a": 1})),
        "member attribute": _Call(Band, (1,), {"a": 1}),
        "member filled": _Call(fill_object, (Band.RED, {"a": 1})),
        "function attribute": _Call(operator.getitem, ([create_object], 0), {"a": 1}),
        "class state": _Call(operator.getitem, ([uuid.UUID], 0), (None, {"a": 1})),
        "items of an instance": _Call(load_dict_items, (uuid.UUID, ([1], [1]))),
        "special attribute": types.SimpleNamespace(__array_interface__={}),
        "pointers": _Call(build_array, (bytes(8), "O", "C", 1)),
        "transposed pointers": _Call(build_transposed_array, ((0,), build_array, b"", "O", "C", 0)),
        "array constructor": _Call(np.ndarray, (1, "O", bytes(8))),
        "dtype flags": _Call(np.dtype, ("O8", False, True), object_state),
        "missing items": _Call(*np.zeros(0).__reduce__()[:2], (1, (9,), np.dtype("O"), False, [])),
    }


@pytest.mark.parametrize("name", list(build_unsafe_values(pathlib.Path())))
def test_other_values_are_refused(name, tmp_path):
    data = serialize_reduction(build_unsafe_values(tmp_path / "marker")[name])
    with pytest.raises(RestrictedValueError):
        load_restricted_value(data)
    assert not (tmp_path / "marker").exists()


def test_pickle_imports_no_module(tmp_path, monkeypatch):
    (tmp_path / "unused_script.py").write_text("class Result: pass")
    monkeypatch.syspath_prepend(tmp_path)
    for data in (b"cunused_script\nResult\n.", b"\x8c\x0dunused_script\x8c\x06Result\x93."):
        with pytest.raises(RestrictedValueError):
            load_restricted_value(b"\x02\x80\x05" + data)
    assert "unused_script" not in sys.modules


def test_hash_of_stored_code_calls_no_other_function(tmp_path):
    data = serialize_reduction(_Call(_create_code, (_Call(pathlib.Path.touch, (tmp_path / "a",)),)))
    assert len(PickleHasher().hash_bytes(data)) == 32
    assert not (tmp_path / "a").exists()


def test_new_process_loads_every_sample(tmp_path):
    """A pickle imports only listed modules, so each builder's module must be among them."""
    values = [PortableException(KeyError("a"), bool)]
    for build_values in SAMPLE_BUILDERS:
        with contextlib.suppress(pytest.skip.Exception):
            values += build_values()
    (tmp_path / "value").write_bytes(serialize(values))
    script = (
        "from caravel.serialization.restricted.loader import load_restricted_value; import sys;"
        "print(len(load_restricted_value(open(sys.argv[1], 'rb').read())))"
    )
    output = subprocess.check_output([sys.executable, "-c", script, tmp_path / "value"])
    assert int(output) == len(values)


def test_image_or_time_zone_opens_no_file(tmp_path):
    image_class = pytest.importorskip("PIL.PngImagePlugin").PngImageFile
    path = str(tmp_path / "a")
    for value in (
        _Call(image_class, (path,)),
        _Call(create_object, (image_class, (), {"filename": path, "tile": [1]})),
        _Call(pytest.importorskip("dateutil.tz").tzfile, (path, "a")),
    ):
        with pytest.raises(RestrictedValueError):
            load_restricted_value(serialize_reduction(value))


def test_tensor_gets_no_hook_or_invalid_index():
    torch = pytest.importorskip("torch")
    (tensor := torch.ones(1, requires_grad=True)).register_hook(str)
    change = _Call(set_autograd_state, (uuid.UUID, (None, [], [])))
    for data in serialize(tensor), serialize_reduction(change):
        with pytest.raises(RestrictedValueError):
            load_restricted_value(data)
    invalid_tensor = torch.sparse_coo_tensor([[9]], [1.0], (2,), check_invariants=False)
    with pytest.raises(RuntimeError, match="inconsistent"):
        load_restricted_value(serialize(invalid_tensor))


@pytest.fixture(
    params=["netcdf4", "h5netcdf", "scipy", "zarr", "rasterio", "bands", "several files"]
)
def opened_dataset(request, tmp_path):
    xr, _ = pytest.importorskip("xarray"), pytest.importorskip("rioxarray")
    dataset = xr.DataArray(np.eye(2), {"y": [2.0, 1], "x": [1.0, 2]}).to_dataset(name="a")
    path, engine = tmp_path / "data", request.param.replace("several files", "netcdf4")
    engine = engine.replace("bands", "rasterio")
    if engine not in xr.backends.list_engines():
        pytest.skip(f"{engine=} is not installed")
    if engine == "rasterio":
        dataset.rio.to_raster(path, driver="GTiff")
        value = sys.modules["rioxarray"].open_rasterio(
            path, band_as_variable=request.param == "bands"
        )
    else:
        dataset.to_zarr(path) if engine == "zarr" else dataset.to_netcdf(path, engine=engine)
        open_dataset = xr.open_dataset if engine == request.param else xr.open_mfdataset
        value = open_dataset(str(path), engine=engine)
    with value:
        yield value


@pytest.mark.filterwarnings("ignore")
def test_only_a_loaded_dataset_loses_its_file_handle(opened_dataset):
    with pytest.raises(RestrictedValueError):
        load_without_file_handles(serialize(opened_dataset))
    data = serialize([opened_dataset.load(), opened_dataset.isel(x=0), opened_dataset + 1])
    for value, expected in zip(
        load_without_file_handles(data), deserialize_value(data), strict=True
    ):
        assert value.identical(expected)
        assert value._close is getattr(value.rio, "_manager", None) is None
        load_restricted_value(serialize(value))
    with pytest.raises(RestrictedValueError):  # An executor would create the handle.
        load_restricted_value(data)
    with pytest.raises(RestrictedValueError):
        load_without_file_handles(serialize([opened_dataset, opened_dataset._close]))


@pytest.mark.filterwarnings("ignore")
def test_refusal_names_the_object_outside_the_file_handle(tmp_path):
    xr = pytest.importorskip("xarray")
    xr.Dataset({"a": ("x", np.ones(2))}).to_netcdf(tmp_path / "data", engine="scipy")
    with xr.open_dataset(tmp_path / "data", engine="scipy") as dataset:
        with pytest.raises(RestrictedValueError, match="data is still in the owner's file"):
            load_without_file_handles(serialize(dataset))
        with pytest.raises(RestrictedValueError, match="Popen"):
            load_without_file_handles(serialize([dataset.load(), subprocess.Popen]))


@pytest.mark.filterwarnings("ignore")
def test_codecs_load_except_pickle():
    numcodecs, zarr = pytest.importorskip("numcodecs"), pytest.importorskip("zarr.codecs")
    codecs = [
        *(numcodecs.Delta("f8"), numcodecs.FixedScaleOffset(0, 10, "f8", "i2"), numcodecs.BZ2()),
        *(numcodecs.Quantize(2, "f8"), numcodecs.Shuffle(), numcodecs.VLenUTF8()),
        *(zarr.TransposeCodec(order=[1, 0]), zarr.VLenBytesCodec()),
        pytest.importorskip("zarr.registry").get_codec_class("numcodecs.delta")(dtype="f8"),
    ]
    assert load_restricted_value(serialize(codecs)) == codecs
    with pytest.raises(RestrictedValueError, match="Pickle"):
        load_restricted_value(serialize(numcodecs.Pickle()))


@pytest.mark.parametrize("name", list(build_unsafe_values(pathlib.Path())))
def test_only_file_handles_are_omitted(name, tmp_path):
    value = build_unsafe_values(tmp_path / "marker")[name]
    dataset = pytest.importorskip("xarray").Dataset()
    dataset.set_close(_Call(pathlib.Path.touch, (tmp_path / "marker",)))
    assert load_without_file_handles(serialize(dataset))._close is None
    for item in value, _Call(list, (), 1, None, None, setattr):
        with pytest.raises(RestrictedValueError):
            load_without_file_handles(serialize_reduction([dataset, item]))
    assert not (tmp_path / "marker").exists()
