"""For each adapter, values of its library and a change of its options.

Run as a program, this prints what a new process observes for the adapter of one package.
"""

import importlib
import json
import pickle
import sys

from caravel.serialization.adapters import registry
from caravel.serialization.context.library_options import OptionSnapshot
from caravel.serialization.values import compute_segments_digest, deserialize_value, serialize_value

# By package, a program. It may define `value` and `describe`, and a function `change_options`.
SAMPLES = {
    "affine": "value = affine.Affine(10, 0, 5, 0, -10, 0)",
    "cftime": "value = cftime.datetime(2020, 2, 30, calendar='360_day')",
    "dask": "change_options = lambda: dask.config.set({'array.chunk-size': '1MiB'})",
    "dateutil": "import dateutil.tz; value = dateutil.tz.tzoffset('a', 60)",
    "fsspec": """
value, describe = fsspec.filesystem('file', auto_mkdir=True), lambda item: item.auto_mkdir
change_options = lambda: fsspec.config.conf.update(file={'auto_mkdir': True})
""",
    "geopandas": """
import shapely
value = geopandas.GeoDataFrame(geometry=[shapely.set_precision(shapely.box(0, 0, 1, 1), 0.5)])
value.sensor = 'radar'
describe = lambda frame: (frame.sensor, shapely.get_precision(frame.geometry[0]))
""",
    "jax": "change_options = lambda: jax.config.update('jax_enable_x64', True)",
    "matplotlib": """
from matplotlib.transforms import Affine2D
value, describe = Affine2D().scale(2) + Affine2D(), lambda item: item.get_matrix().tolist()
change_options = lambda: matplotlib.rc('lines', linewidth=7)
""",
    "numcodecs": "value = numcodecs.Zlib(3)",
    "pandas": """
value = pandas.DataFrame({'area': [1.5, 2.5]})
value.sensor = 'radar'
describe = lambda frame: (frame.sensor, frame.to_dict())
change_options = lambda: pandas.set_option('display.max_rows', 7)
""",
    "PIL": """
import PIL.Image
value, describe = PIL.Image.new('L', (2, 2), 7), lambda image: image.tobytes()
change_options = lambda: setattr(PIL.Image, 'MAX_IMAGE_PIXELS', 7)
""",
    "polars": """
value = polars.DataFrame({'area': [1.5, 2.5]})
change_options = lambda: polars.Config.set_tbl_rows(7)
""",
    "pyarrow": "value, describe = pyarrow.array(range(900))[3:9], lambda item: item.to_pylist()",
    "pyproj": "value = pyproj.CRS.from_epsg(32631)",
    "rasterio": """
value = rasterio.CRS.from_epsg(32631)
change_options = lambda: rasterio.env.set_gdal_config('GDAL_PAM_ENABLED', 'NO')
""",
    "scipy": """
import scipy.spatial, scipy.special
value = scipy.spatial.cKDTree([(index, index % 7) for index in range(99)])
describe = lambda tree: tree.query((5, 5))
change_options = lambda: scipy.special.seterr(singular='raise')
""",
    "shapely": """
value, describe = shapely.set_precision(shapely.box(0, 0, 1, 1), 0.5), shapely.get_precision
""",
    "sklearn": "change_options = lambda: sklearn.set_config(assume_finite=True)",
    "torch": """
value = torch.ones(3, requires_grad=True)
value.sum().backward()
describe = lambda tensor: (tensor.tolist(), tensor.grad.tolist())
change_options = lambda: torch.set_default_dtype(torch.float64)
""",
    "xarray": """
value = xarray.DataArray([1.5, 2.5], dims='x', attrs={'unit': 'm'})
change_options = lambda: xarray.set_options(display_width=7)
""",
    "zarr": """
value = zarr.storage.LocalStore('/data/tiles.zarr')
change_options = lambda: zarr.config.set({'array.order': 'F'})
""",
}


def check_options(adapter, change_options):
    def read_options():
        names = adapter.options.keys() & sys.modules.keys()
        return repr([adapter.options[name].read(sys.modules[name]) for name in sorted(names)])

    initial_options, snapshot = read_options(), OptionSnapshot()
    change_options()
    changed_options, sent_options = read_options(), dict(OptionSnapshot().serialize_options(()))
    assert changed_options != initial_options
    snapshot.restore_options()
    assert read_options() == initial_options
    for name in adapter.options.keys() & sent_options.keys():
        adapter.options[name].write(sys.modules[name], pickle.loads(sent_options[name]))
    assert read_options() == changed_options


def check_adapter(package_name):
    """Return the digest of the sample value, if there is one."""
    assert registry.ADAPTER_MODULES[package_name] not in sys.modules
    adapter = registry.get_adapter(package_name)
    assert package_name not in sys.modules, "the adapter imports its library"
    if package_name not in SAMPLES:
        return None
    namespace = {package_name: importlib.import_module(package_name), "describe": repr}
    exec(SAMPLES[package_name], namespace)
    if adapter.options:
        check_options(adapter, namespace["change_options"])
    if "value" not in namespace:
        return None
    segments, describe = serialize_value(namespace["value"]), namespace["describe"]
    assert describe(deserialize_value(b"".join(segments))) == describe(namespace["value"])
    return compute_segments_digest(segments).hex()


if __name__ == "__main__":
    print(json.dumps(check_adapter(sys.argv[1])))
