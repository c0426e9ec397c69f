# case: K20
# case: K20_database known-issue: K20
# case: K21_unlisted_name
# case: K21_variable
# case: K21_callback
# case: K22 known-issue: K22
# case: K23
# case: K29
# case: K31
# case: K32 known-issue: K32
# case: K33 known-issue: K33
# case: K79
# case: K83
"""K20 to K23, K29, K31 to K33, K79 and K83: a task's result differs from the direct call's.

With --control, each program uses the supported form of the same operation.
"""

from _cases import run_programs
from _support import IS_CONTROL


def build_namespace_program(label, statement):
    """The source has only one form of the call, since `submit` searches the source for it."""
    return f"""
        from xml.etree import ElementTree
        {'ElementTree.register_namespace("scene", "urn:scene")' if IS_CONTROL else statement}
        def format_element():
            return ElementTree.tostring(ElementTree.Element("{{urn:scene}}id"))
        compare_call("K21 call through a {label}", client, format_element)
    """


PROGRAMS = {
    "K20": """
        import os, pathlib, threading, time
        LOCK, PATH = threading.Lock(), pathlib.Path("count")
        PATH.write_text("0")
        pathlib.Path("entered").mkdir()
        DEADLINE = time.time() + (0 if IS_CONTROL else TIMEOUT_S / 2)
        @caravel.task(max_concurrency=1 if IS_CONTROL else None)
        def increment_count(index):
            with LOCK:
                count = int(PATH.read_text() or 0)
                pathlib.Path("entered", str(index)).touch()
                time.sleep(0.5)
                # A second executor may start late. It cannot enter if the lock is shared.
                while len(os.listdir("entered")) < 2 and time.time() < DEADLINE:
                    time.sleep(0.05)
                PATH.write_text(str(count + 1))
        run = client.submit(increment_count.map(range(8)))
        report_case("K20", 8, get_call_outcome(lambda: run.result(TIMEOUT_S) and int(PATH.read_text())))
    """,
    "K20_database": """
        import os, pathlib, sqlite3, threading, time
        LOCK = threading.Lock()
        sqlite3.connect("count.db").executescript("CREATE TABLE counts AS SELECT 0 AS count")
        pathlib.Path("entered").mkdir()
        DEADLINE = time.time() + (0 if IS_CONTROL else TIMEOUT_S / 2)
        def execute_query(query):
            with sqlite3.connect("count.db", timeout=TIMEOUT_S) as connection:
                return connection.execute(query).fetchall()
        @caravel.task(max_concurrency=1 if IS_CONTROL else None)
        def increment_count(index):
            with LOCK:
                [(count,)] = execute_query("SELECT count FROM counts")
                pathlib.Path("entered", str(index)).touch()
                while len(os.listdir("entered")) < 2 and time.time() < DEADLINE:
                    time.sleep(0.05)
                execute_query(f"UPDATE counts SET count = {count + 1}")
        run = client.submit(increment_count.map(range(2)))
        outcome = get_call_outcome(lambda: run.result(TIMEOUT_S) and execute_query("SELECT count FROM counts"))
        report_case("K20 database", [(2,)], outcome)
    """,
    "K21_unlisted_name": f"""
        import mimetypes, pathlib
        pathlib.Path("scene.types").write_text("image/scene scn")
        {'mimetypes.add_type("image/scene", ".scn")' if IS_CONTROL else 'mimetypes.init(["scene.types"])'}
        compare_call("K21 mimetypes.init", client, lambda: mimetypes.guess_type("a.scn")[0])
    """,
    "K21_variable": build_namespace_program(
        "variable", 'for call in [ElementTree.register_namespace]: call("scene", "urn:scene")'
    ),
    "K21_callback": build_namespace_program(
        "callback", 'list(map(ElementTree.register_namespace, ["scene"], ["urn:scene"]))'
    ),
    "K22": """
        import duckdb
        @caravel.setup
        def open_database():
            global DATABASE
            DATABASE = duckdb.connect()
            DATABASE.execute("CREATE TABLE tiles AS SELECT 1 AS number")
            if IS_CONTROL:
                DATABASE.execute("INSERT INTO tiles VALUES (2)")
        if not IS_CONTROL:
            DATABASE.execute("INSERT INTO tiles VALUES (2)")
        def count_tiles():
            return DATABASE.execute("SELECT count(*) FROM tiles").fetchone()[0]
        compare_call("K22", client, count_tiles)
    """,
    "K23": """
        import numba
        SCALE = 1
        @numba.njit
        def add_odd(count):
            if count == 0:
                return 0
            return SCALE + add_even(count - 1)
        @numba.njit
        def add_even(count):
            if count == 0:
                return 0
            return add_odd(count - 1)
        add_even(4)
        SCALE = 1 if IS_CONTROL else 10
        compare_call("K23", client, lambda: add_even(4))
    """,
    "K29": """
        def classify_tile(index):
            class Tile:
                pass
            Tile.EMPTY = Tile()
            return Tile.EMPTY
        def create_tiles():
            class Tile:
                pass
            Tile.EMPTY = Tile()
            return {"first": Tile.EMPTY, "second": Tile.EMPTY}
        def compare_tiles(first, second):
            return first == second
        def pass_tile(tiles, key):
            return tiles[key]
        source, tiles = caravel.task(create_tiles).bind(), create_tiles()
        if IS_CONTROL:
            node = caravel.task(lambda tiles: compare_tiles(**tiles)).bind(source)
        else:
            node = caravel.task(compare_tiles).bind(*caravel.task(pass_tile).map([source] * 2, tiles))
        report_case("K29", compare_tiles(**tiles), get_call_outcome(client.submit(node).result))
    """,
    "K31": """
        import hashlib
        def get_name():
            return "scene-17"
        def build_path(name):
            text = str(name)
            return f"{text}.tif" if IS_CONTROL else f"{hashlib.sha1(text.encode()).hexdigest()[:8]}.tif"
        def submit_path(path):
            return client.submit(caravel.task(lambda path: path).bind(path)).result(TIMEOUT_S)
        node = caravel.task(get_name).bind()
        report_case("K31 hashed", build_path(get_name()), get_call_outcome(lambda: submit_path(build_path(node))))
        length = None if IS_CONTROL else 5
        report_case("K31 cut", get_name()[:length], get_call_outcome(lambda: submit_path(str(node)[:length])))
    """,
    "K32": """
        import pathlib
        pathlib.Path("plugin.py").write_text("GAIN = 2")
        import plugin
        def has_module(name):
            return name in sys.modules
        def has_plugin():
            return "plugin" in sys.modules
        compare_call("K32 local module", client, (lambda: has_module("sys")) if IS_CONTROL else has_plugin)
        for name in ["sys"] if IS_CONTROL else ["caravel.executor"]:
            compare_call(f"K32 {name}", client, has_module, name)
    """,
    "K33": """
        import ctypes, os, pathlib, subprocess, urllib.request
        import dotenv
        pathlib.Path("settings.env").write_text("tile_endpoint=staging".upper())
        pathlib.Path("print_endpoint.sh").write_text("echo " + "${tile_endpoint:-production}".upper())
        dotenv.load_dotenv("settings.env")
        def read_in_child():
            return subprocess.run(["sh", "print_endpoint.sh"], capture_output=True, text=True).stdout
        def read_in_native_code():
            getenv = ctypes.CDLL(None).getenv
            getenv.restype = ctypes.c_char_p
            return getenv(b"tile_endpoint".upper())
        def read_proxies():  # The client has inherited `ftp_proxy`.
            return urllib.request.getproxies().get("ftp")
        names = ["tile_endpoint".upper(), "ftp_" + "PROXY".lower()] if IS_CONTROL else []
        readers = {"child process": read_in_child, "native code": read_in_native_code, "library": read_proxies}
        for label, function in readers.items():
            variables = {name: os.environ[name] for name in names}
            run = client.submit(caravel.task(function).bind(), environment_variables=variables)
            report_case(f"K33 {label}", function(), get_call_outcome(run.result))
    """,
    "K79": """
        BANDS, SCALE = ["red"], 1
        @caravel.task
        def read_scale(job):
            return SCALE * len(BANDS)
        def iterate_jobs():
            global SCALE
            for SCALE in 1, 2, 3:
                yield {"bands": list(BANDS) if IS_CONTROL else BANDS}
        report_case("K79", [1, 1, 1], get_call_outcome(client.submit(read_scale.map(iterate_jobs())).result))
    """,
    "K83": """
        from rasterio.crs import CRS
        def create_crs():
            crs = CRS.from_epsg(32631)
            return crs.to_wkt() if IS_CONTROL else crs
        run = client.submit(caravel.task(create_crs).bind())
        report_case("K83", repr(create_crs())[:40], repr(run.result(TIMEOUT_S))[:40])
    """,
}

if __name__ == "__main__":
    run_programs(PROGRAMS, slots=4, environment={"ftp_proxy": "http://127.0.0.1:24999"})
