# case: K11
# case: K11_converted known-issue: K11
# case: K15 known-issue: K15
# case: K16 known-issue: K16
# case: K19 known-issue: K19
# case: K29
# case: N50
# case: N50_base_in_setup
# case: N58 known-issue: N58
# case: N61 known-issue: N61
# case: N77
# case: N80
# case: N101
"""The remaining forms of partly fixed bugs, in which a task differs from the direct call.

With --control, each program uses a form that is fixed, or data that is not shared.
"""

from _cases import run_programs

PROGRAMS = {
    "K11": """
        class Catalog:
            def __init__(self):
                self.names = ["red"]
            def __setstate__(self, state):
                self.names = state["names"] if IS_CONTROL else list(state["names"])
        def append_name(catalog, names):
            names.append("green")
            return list(catalog.names)
        catalog = Catalog()
        compare_call("K11 list that __setstate__ copies", client, append_name, catalog, catalog.names)
    """,
    "K11_converted": """
        class Catalog:
            def __init__(self):
                self.names = ["red"]
            def __getstate__(self):
                return {"names": list(self.names) if IS_CONTROL else ",".join(self.names)}
            def __setstate__(self, state):
                self.names = state["names"] if IS_CONTROL else state["names"].split(",")
        def append_name(catalog, names):
            names.append("green")
            return list(catalog.names)
        catalog = Catalog()
        compare_call("K11 list that __getstate__ converts", client, append_name, catalog, catalog.names)
    """,
    "K15": """
        def create_scene():
            bands = []
            return {"bands": bands, "visible_bands": bands}
        def append_band(bands, visible_bands, scene):
            bands.append("red")
            return visible_bands
        def list_arguments(scene):
            return scene["bands"], scene["visible_bands"], scene if IS_CONTROL else None
        node = caravel.task(append_band).bind(*list_arguments(caravel.task(create_scene).bind()))
        got = get_call_outcome(lambda: client.submit(node).result(TIMEOUT_S))
        report_case("K15 two items of one node", append_band(*list_arguments(create_scene())), got)
    """,
    "K16": """
        def create_rows():
            origin = tuple(range(2))
            return [{"origin": origin} for _ in range(200)]
        def compare_origins(rows):
            return rows[0]["origin"] is rows[1]["origin"]
        rows = create_rows() if IS_CONTROL else caravel.task(create_rows).bind()
        got = get_call_outcome(lambda: client.submit(caravel.task(compare_origins).bind(rows)).result(TIMEOUT_S))
        report_case("K16 identity of a tuple in an output", compare_origins(create_rows()), got)
    """,
    "K19": """
        import pathlib
        import numpy as np, pyarrow as pa
        def write_report(array, view, path):
            array[0] += 1
            pathlib.Path(path).write_text(str(view[0]))
        def build_arguments(path):
            array = np.zeros(4)
            return array, pa.array(array.copy() if IS_CONTROL else array), path
        write_report(*build_arguments("direct.txt"))
        run = client.submit(caravel.task(write_report, retries=0).bind(*build_arguments("task.txt")))
        status, expected, path = run.wait(TIMEOUT_S), open("direct.txt").read(), pathlib.Path("task.txt")
        got = path.read_text() if path.exists() else expected  # An error before the write is correct.
        report_case(f"K19 file of a {status.value} run", expected, got)
    """,
    "K29": """
        import enum
        def create_tiles():
            class Tile(enum.Enum):
                EMPTY = 0 if IS_CONTROL else object()
            return {"first": Tile.EMPTY, "second": Tile.EMPTY}
        def compare_tiles(first, second):
            return first == second
        def get_tile(tiles, key):
            return tiles[key]
        source, tiles = caravel.task(create_tiles).bind(), create_tiles()
        node = caravel.task(compare_tiles).bind(*caravel.task(get_tile).map([source] * 2, tiles))
        got = get_call_outcome(lambda: client.submit(node).result(TIMEOUT_S))
        report_case("K29 enum with an identity value", compare_tiles(**tiles), got)
    """,
    "N50": """
        import pathlib
        pathlib.Path("readers.py").write_text("class Reader: pass")
        @caravel.setup
        def import_readers():
            import readers
        import readers
        def list_readers():
            return [cls.__name__ for cls in readers.Reader.__subclasses__()]
        class Landsat(readers.Reader):
            pass
        if not IS_CONTROL:
            client.submit(caravel.task(list_readers).bind()).result(TIMEOUT_S)
        class Sentinel(readers.Reader):
            pass
        compare_call("N50 subclasses of an earlier run", client, list_readers)
    """,
    "N50_base_in_setup": """
        def create_base_class():
            global Reader
            class Reader:
                pass
        create_base_class() if IS_CONTROL else caravel.setup(create_base_class)
        class Landsat(Reader):
            pass
        def is_reader():
            return isinstance(Landsat(), Reader)
        compare_call("N50 subclass of a class that a setup function defines", client, is_reader)
    """,
    "N58": """
        class Palette:
            def __init__(self, bands):
                self.bands = bands
        DEFAULT_BANDS = Palette(["red"]) if IS_CONTROL else ["red"]
        def select_bands():
            return DEFAULT_BANDS
        def is_default(bands):
            return bands is DEFAULT_BANDS
        node = caravel.task(is_default).bind(caravel.task(select_bands).bind())
        got = get_call_outcome(lambda: client.submit(node).result(TIMEOUT_S))
        report_case("N58 returned list constant", is_default(select_bands()), got)
    """,
    "N61": """
        def create_arguments():
            fill_value = float("nan")
            return fill_value, [*map(float, range(5000)), fill_value]
        def has_fill_value(fill_value, values):
            return fill_value in values
        if IS_CONTROL:
            compare_call("N61 one argument", client, lambda pair: has_fill_value(*pair), create_arguments())
        else:
            compare_call("N61 two arguments", client, has_fill_value, *create_arguments())
    """,
    "N77": """
        import enum
        class Band(enum.Enum):
            def __new__(cls, value, *other_values):
                member = object.__new__(cls)
                member._value_ = value
                cls._value2member_map_.update(dict.fromkeys(other_values, member))
                return member
            RED = 4, "B04"
        def get_band_name(value):
            return Band(value).name
        compare_call("N77 additional value", client, get_band_name, 4 if IS_CONTROL else "B04")
    """,
    "N80": """
        import gc, weakref
        class Scene:
            def __init__(self):
                self.root = None if IS_CONTROL else self
        def count_scenes(registry):
            gc.collect()
            return len(registry)
        scene = Scene()
        compare_call("N80 item in a reference cycle", client, count_scenes, weakref.WeakSet([scene]))
    """,
    "N101": """
        import os
        import netCDF4, rioxarray
        def write_file(path, value):
            with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as dataset:
                for name in "yx":
                    dataset.createDimension(name, 2)
                for name in "rain", "snow":
                    dataset.createVariable(name, "i4", ("y", "x"))[:] = value
        def sum_pixels(array):
            return int(array.sum())
        write_file("weather.nc", 1)
        write_file("update.nc", 2)
        with rioxarray.open_rasterio(f"netcdf:{os.path.abspath('weather.nc')}:rain") as array:
            os.replace("update.nc", "other.nc" if IS_CONTROL else "weather.nc")
            compare_call("N101 subdataset of a replaced file", client, sum_pixels, array)
    """,
}

if __name__ == "__main__":
    run_programs(PROGRAMS, slots=1)  # N50 needs one executor for both of its runs.
