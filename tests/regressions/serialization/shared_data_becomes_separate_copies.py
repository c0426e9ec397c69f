# case: K10
# case: K10_other_objects known-issue: K10
# case: K11
# case: K12
# case: K13
# case: K14
# case: K15
# case: K16
# case: K17
# case: K18
# case: K19
# case: K39
"""K10 to K19 and K39: data that a direct call shares becomes separate copies in a task.

With --control, each program passes data that is not shared, or shared in a supported way.
The slice of K10 differs only with pandas 2.
"""

from _cases import run_programs

PROGRAMS = {
    "K10": """
        import numpy as np, pandas as pd
        array = np.zeros((2, 2))
        first, second = (pd.DataFrame(array, copy=IS_CONTROL) for _ in range(2))
        def write_frame(first, second):
            first.iloc[0, 0] += 1
            return float(second.iloc[0, 0])
        compare_call("K10 two frames", client, write_frame, first, second)
    """,
    "K10_other_objects": """
        import numpy as np, pandas as pd
        from PIL import Image
        pixels = np.zeros((2, 2), np.uint8)
        image = Image.frombuffer("L", (2, 2), pixels.copy() if IS_CONTROL else pixels, "raw", "L", 0, 1)
        def write_pixels(pixels, image):
            pixels[0, 0] += 1
            return image.getpixel((0, 0))
        compare_call("K10 array and Pillow image", client, write_pixels, pixels, image)
        FRAME = pd.DataFrame({"a": [0.0, 0.0, 0.0]})
        def write_slice(rows):
            rows.iloc[0, 0] += 1
            return float(FRAME.iloc[0, 0])
        rows = FRAME.iloc[:2].copy() if IS_CONTROL else FRAME.iloc[:2]
        compare_call(f"K10 slice of a global, pandas {pd.__version__}", client, write_slice, rows)
    """,
    "K11": """
        class Catalog:
            def __init__(self):
                self.names = ["red"]
            def __getstate__(self):
                return {"names": self.names if IS_CONTROL else list(self.names)}
        def append_name(catalog, names):
            names.append("green")
            return list(catalog.names)
        catalog = Catalog()
        compare_call("K11 two arguments", client, append_name, catalog, catalog.names)
        CATALOG = Catalog()
        def append_to_global(names):
            return append_name(CATALOG, names)
        compare_call("K11 argument and global", client, append_to_global, CATALOG.names)
    """,
    "K12": """
        import collections, dataclasses
        import numpy as np, pandas as pd
        Row = collections.namedtuple("Row", "number bands")
        @dataclasses.dataclass(frozen=True)
        class Tile:
            number: int
            bands: list
        def append_band(rows, bands):
            bands.append("red")
            return len(rows[7].bands)
        for row_type in Row, Tile:
            rows = [row_type(index, []) for index in range(20 if IS_CONTROL else 200)]
            compare_call(f"K12 list of {row_type.__name__}", client, append_band, rows, rows[7].bands)
        def append_to_cell(cells, bands):
            bands.append("red")
            return len(np.asarray(cells, object)[0, 0])
        for create_container in np.asarray, pd.DataFrame:
            cells = np.empty((1, 1), object)
            cells[0, 0] = bands = []
            compare_call(
                f"K12 {create_container.__name__} of objects", client, append_to_cell,
                create_container(cells), [] if IS_CONTROL else bands,
            )
    """,
    "K13": """
        import random
        BANDS = []
        def append_band(job):
            job["bands"].append("red")
            return len(BANDS)
        job = {"bands": BANDS, "generator": None if IS_CONTROL else random.Random(0)}
        compare_call("K13", client, append_band, job)
    """,
    "K14": """
        import numpy as np, pandas as pd, pyarrow as pa
        def create_pair(kind):
            array, buffer = np.zeros(4), bytearray(4)
            if IS_CONTROL:
                return array, array[:2]
            if kind == "frames":
                return tuple(pd.DataFrame(array.reshape(4, 1), copy=False) for _ in range(2))
            return (array, pa.array(array)) if kind == "arrow" else (buffer, np.frombuffer(buffer, "u1"))
        def write_first(pair):
            if isinstance(pair[0], pd.DataFrame):
                pair[0].iloc[0, 0] += 1
                return str(pair[1].iloc[0, 0])
            pair[0][0] += 1
            return str(pair[1][0])
        for kind in "arrow", "bytearray", "frames":
            node = caravel.task(write_first, retries=0).bind(caravel.task(create_pair).bind(kind))
            got = get_call_outcome(lambda: client.submit(node).result(TIMEOUT_S))
            report_case(f"K14 {kind}", write_first(create_pair(kind)), got)
    """,
    "K15": """
        def create_scene():
            return {"bands": []}
        def append_band(scene, bands):
            (scene["bands"] if IS_CONTROL else bands).append("red")
            return scene
        scene, node = create_scene(), caravel.task(create_scene).bind()
        run = client.submit(caravel.task(append_band).bind(node, node["bands"]))
        report_case("K15", append_band(scene, scene["bands"]), get_call_outcome(run.result))
    """,
    "K16": """
        BANDS = ["red"]
        def compare_tuples(rows):
            return rows[0]["origin"] is rows[1]["origin"], len(BANDS)
        origin = tuple(range(2))
        for label, bands in ("with a global's list", BANDS), ("without a global's list", ["red"]):
            rows = [{"origin": origin, "bands": bands} for _ in range(20 if IS_CONTROL else 200)]
            compare_call(f"K16 identity of a tuple {label}", client, compare_tuples, rows)
    """,
    "K17": """
        class Model:
            def __init__(self):
                self.options = {"a": 1, "b": 2}
            def __getstate__(self):
                return self.options
            def __setstate__(self, state):
                self.options = dict(state) if IS_CONTROL else {"a": state.pop("a"), **state}
        MODEL = Model()
        OPTIONS = MODEL.options
        def read_options():
            return dict(OPTIONS), dict(MODEL.options)
        compare_call("K17 submitted task", client, read_options)
        def build_graph():
            return caravel.task(read_options).bind()
        run = client.submit(caravel.task(build_graph).bind())
        report_case("K17 returned graph", read_options(), get_call_outcome(run.result))
    """,
    "K18": """
        import numpy as np
        ARRAY = np.zeros(4)
        def write_global(view):
            ARRAY[0] += 1
            return float(view.flat[0])
        source = ARRAY.copy() if IS_CONTROL else ARRAY
        compare_call("K18 masked view without a mask", client, write_global, np.ma.masked_array(source))
        compare_call("K18 matrix view", client, write_global, np.asmatrix(source))
        compare_call("K18 broadcast view", client, write_global, np.broadcast_to(source, (2, 4)))
        WIDE = np.zeros((100, 100))
        def write_wide(column):
            WIDE[0, 0] += 1
            return float(column[0])
        compare_call("K18 column", client, write_wide, (WIDE.copy() if IS_CONTROL else WIDE)[:, 0])
    """,
    "K19": """
        import pathlib
        import numpy as np
        def write_report(buffer, array, path):
            buffer[0] += 1
            pathlib.Path(path).write_text(str(array[0]))
        def build_arguments(path):
            buffer = bytearray(4)
            return buffer, np.frombuffer(bytes(buffer) if IS_CONTROL else buffer, "u1"), path
        write_report(*build_arguments("direct.txt"))
        run = client.submit(caravel.task(write_report, retries=0).bind(*build_arguments("task.txt")))
        status, expected, path = run.wait(TIMEOUT_S), open("direct.txt").read(), pathlib.Path("task.txt")
        got = path.read_text() if path.exists() else expected  # An error before the write is correct.
        report_case(f"K19 file of a {status.value} run", expected, got)
    """,
    "K39": """
        ROWS = [{"tags": [index]} for index in range(300)]
        def count_rows(rows, rows_by_key):
            return len(rows), len(rows_by_key)
        rows_by_key = {float(index): row for index, row in enumerate(ROWS)}
        rows_by_key[-1.0 if IS_CONTROL else float("nan")] = extra_row = {"tags": []}
        compare_call("K39 two arguments", client, count_rows, extra_row, rows_by_key)
        compare_call("K39 one argument", client, lambda pair: count_rows(*pair), (extra_row, rows_by_key))
    """,
}

if __name__ == "__main__":
    run_programs(PROGRAMS)
