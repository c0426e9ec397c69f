# case: K23
# case: K28
# case: K31
# case: K79
# case: K79_same_global known-issue: K79
# case: N54
# case: N54_kept_object
# case: N54_library_effect known-issue: N54
# case: N54_late_effect known-issue: N54
# case: N56
# case: N56_short_thread known-issue: N56
# case: N70
# case: N70_later_task
# case: N90
# case: N91 known-issue: N91
# case: N186 known-issue: N186
# case: N269
# case: N269_method
# case: N269_set
# case: N444
# case: N444_option
# case: N444_late_change
# case: N444_load_count
# marks: slow
"""The remaining forms of partly fixed bugs, in which a task gets the wrong state.

With --control, each program uses a form that is fixed, or state that is not shared.
"""

from _cases import run_programs

PROGRAMS = {
    "K23": """
        import numba, numpy as np
        SCALES = np.ones(1, "int64")
        @numba.njit
        def add_odd(count):
            if count == 0:
                return 0
            return SCALES[0] + add_even(count - 1)
        @numba.njit
        def add_even(count):
            if count == 0:
                return 0
            return add_odd(count - 1)
        add_even(4)
        if not IS_CONTROL:
            SCALES[0] = 10
        compare_call("K23 array that changed in place", client, lambda: add_even(4))
    """,
    "K28": """
        import optparse, os, random
        @caravel.setup
        def load_options():
            global OPTIONS
            options = {"generator": random.Random(0)}
            OPTIONS = options if IS_CONTROL else optparse.Values(options)
        def draw_number():
            return (OPTIONS if IS_CONTROL else vars(OPTIONS))["generator"].random()
        def draw_in_new_executor():
            client.submit(caravel.task(lambda: os._exit(1), retries=0).bind()).wait(TIMEOUT_S)
            return client.submit(caravel.task(draw_number, retries=0).bind()).result(TIMEOUT_S)
        got = get_call_outcome(lambda: len({draw_in_new_executor() for _ in range(2)}))
        report_case("K28 distinct draws inside a library's object", 2, got)
    """,
    "K31": """
        import hashlib
        def get_name():
            return "scene-17"
        def build_path(name):
            text = str(name) if IS_CONTROL else "scenes/" + str(name)
            return hashlib.sha256(text.encode()).hexdigest()[:8] + ".tif"
        def submit_path(path):
            return client.submit(caravel.task(lambda path: path).bind(path)).result(TIMEOUT_S)
        got = get_call_outcome(lambda: submit_path(build_path(caravel.task(get_name).bind())))
        report_case("K31 label that is joined and then hashed", build_path(get_name()), got)
    """,
    "K79": """
        BANDS, SETTINGS = ["red"], {"scale": 1}
        @caravel.task
        def read_scale(job):
            return SETTINGS["scale"] * len(BANDS)
        def iterate_jobs():
            for scale in 1, 2, 3:
                SETTINGS["scale"] = scale
                yield {"bands": list(BANDS) if IS_CONTROL else BANDS}
        got = get_call_outcome(lambda: client.submit(read_scale.map(iterate_jobs())).result(TIMEOUT_S))
        report_case("K79 iterator that changes a global dict", [1, 1, 1], got)
    """,
    "K79_same_global": """
        SETTINGS = {"scale": 1, "bands": ["red"]}
        @caravel.task
        def read_scale(job):
            return SETTINGS["scale"]
        def iterate_jobs():
            for SETTINGS["scale"] in 1, 2, 3:
                yield {"bands": ["red"] if IS_CONTROL else SETTINGS["bands"]}
        got = get_call_outcome(lambda: client.submit(read_scale.map(iterate_jobs())).result(TIMEOUT_S))
        report_case("K79 iterator that changes the global of its items", [1, 1, 1], got)
    """,
    "N54_kept_object": """
        import functools
        ROWS, INDICES = [], []
        @functools.cache
        def get_counter():
            return functools.partial(len, ROWS)
        def count_rows(index):
            INDICES.append(index)
            ROWS.extend(range(index + IS_CONTROL))
            return get_counter()() - IS_CONTROL
        got = get_call_outcome(lambda: caravel.run_sequential(caravel.task(count_rows).map(range(3))))
        report_case("N54 later change to a global in a cached partial", [0, 1, 2], got)
    """,
    "N54_library_effect": """
        import functools, pandas
        TABLE = {} if IS_CONTROL else pandas.DataFrame()
        @functools.cache
        def add_column():
            TABLE["gain"] = [2]
        def has_column(_):
            add_column()
            return "gain" in TABLE
        got = get_call_outcome(lambda: client.submit(caravel.task(has_column).map("abc")).result(TIMEOUT_S))
        report_case("N54 cached function that changes a dataframe", [True] * 3, got)
    """,
    "N54_late_effect": """
        import functools
        TABLE = {}
        @functools.cache
        def load_entry(index):
            if index == (0 if IS_CONTROL else 20):
                TABLE["gain"] = 2
        def read_table(_):
            list(map(load_entry, range(21)))
            return len(TABLE)
        got = get_call_outcome(lambda: client.submit(caravel.task(read_table).map("abc")).result(TIMEOUT_S))
        report_case("N54 first effect in the 21st miss", [1, 1, 1], got)
    """,
    "N444": """
        import functools, os
        @functools.cache
        def select_mode():
            os.environ["TILE_MODE"] = "fast"
        def read_mode(index):
            if index == 0 and not IS_CONTROL:
                os.environ["TILE_MODE"] = "fast"
            select_mode()
            return os.environ.get("TILE_MODE")
        got = get_call_outcome(lambda: client.submit(caravel.task(read_mode).map(range(3))).result(TIMEOUT_S))
        report_case("N444 change that the first task had already made", ["fast"] * 3, got)
    """,
    "N444_option": """
        import functools, numpy as np
        @functools.cache
        def select_errors():
            np.seterr(divide="raise")
        def read_mode(index):
            if index == 0 and not IS_CONTROL:
                np.seterr(divide="raise")
            select_errors()
            return np.geterr()["divide"]
        got = get_call_outcome(lambda: client.submit(caravel.task(read_mode).map(range(3))).result(TIMEOUT_S))
        report_case("N444 option that the first task had already set", ["raise"] * 3, got)
    """,
    "N444_late_change": """
        import functools, os
        @functools.cache
        def load_entry(index):
            if index == (0 if IS_CONTROL else 20):
                os.environ["TILE_MODE"] = "fast"
        def read_mode(_):
            list(map(load_entry, range(21)))
            return os.environ.get("TILE_MODE")
        got = get_call_outcome(lambda: client.submit(caravel.task(read_mode).map(range(4))).result(TIMEOUT_S))
        report_case("N444 first change in the 21st miss", ["fast"] * 4, got)
    """,
    "N444_load_count": """
        import functools, os, uuid, numpy as np
        @functools.cache
        def load_model():
            return uuid.uuid4().hex
        def apply_model(index):
            os.environ["TILE_INDEX"] = str(index)
            np.seterr(divide="raise")
            return load_model()
        run = client.submit(caravel.task(apply_model).map(range(20)))
        got = get_call_outcome(lambda: len(set(run.result(TIMEOUT_S))))
        report_case("N444 load count beside a task's own settings", 1, got, allows_refusal=False)
    """,
    "N56_short_thread": """
        import threading
        def increment_count():
            VALUES[0] += 1
        class ChangingValue:
            def __reduce__(self):
                if not IS_CONTROL:  # As a native library's callback, it starts and ends in a pickle.
                    (thread := threading.Thread(target=increment_count)).start()
                    thread.join()
                return int, ()
        VALUES = [0, ChangingValue()]
        read_first = caravel.task(lambda: VALUES[0])
        nodes = [read_first.bind() for _ in range(2)]  # Keeps the copies of the globals alive.
        count = read_first()
        got = get_call_outcome(lambda: client.submit(read_first.bind()).result(TIMEOUT_S) >= count)
        report_case("N56 thread that exists only during the pickle", True, got)
    """,
    "N269_method": """
        import functools, uuid
        class Model:
            def get_rows(self):
                return self.rows
        MODEL = Model()
        @functools.cache
        def load_model():
            return MODEL.get_rows, uuid.uuid4().hex
        def append_row(row):
            MODEL.rows = [row]
            assert load_model()[0]() == [row]
            return load_model()[1]
        run = client.submit(caravel.task(append_row).map(range(4)))
        got = get_call_outcome(lambda: len(set(run.result(TIMEOUT_S))))
        report_case("N269 load count of a global's method", 1, got, allows_refusal=False)
    """,
    "N269_set": """
        import functools, uuid
        class Model:
            gain = 1
            def __init__(self):
                self.rows = []
        MODEL = Model()
        @functools.cache
        def load_models():
            return (list if IS_CONTROL else frozenset)([MODEL]), uuid.uuid4().hex
        def append_row(row):
            MODEL.rows.append(row)
            return load_models()[1]
        run = client.submit(caravel.task(append_row).map(range(4)))
        got = get_call_outcome(lambda: len(set(run.result(TIMEOUT_S))))
        report_case("N269 load count of a set that holds a global", 1, got, allows_refusal=False)
    """,
    "N54": """
        import functools
        SETTINGS = {"rows": []}
        @functools.cache
        def get_rows(index):
            return SETTINGS["rows"]
        def append_row(row):
            for index in range(10 if IS_CONTROL else 1100):
                get_rows(index)
            SETTINGS["rows"].append(row)
            return list(get_rows(0))
        got = get_call_outcome(lambda: client.submit(caravel.task(append_row).map("abc")).result(TIMEOUT_S))
        report_case("N54 cache of 1,100 entries", [["a"], ["b"], ["c"]], got)
    """,
    "N56": """
        import _thread, threading
        has_paused, has_changed = threading.Event(), threading.Event()
        class PausingValue:
            def __reduce__(self):
                has_paused.set()
                assert has_changed.wait(TIMEOUT_S)
                return int, ()
        VALUES = [*[0] * 2000, PausingValue()]  # A large collection is pickled separately.
        def change_first_value():
            has_paused.wait()
            VALUES[0] = 1
            has_changed.set()
        if IS_CONTROL:
            threading.Thread(target=change_first_value, daemon=True).start()
        else:
            _thread.start_new_thread(change_first_value, ())
        read_first = caravel.task(lambda: VALUES[0])
        first_node = read_first.bind()  # Keeps the first copy of the globals alive.
        got = get_call_outcome(lambda: client.submit(read_first.bind()).result(TIMEOUT_S))
        report_case("N56 thread that threading does not list", read_first(), got)
    """,
    "N70": """
        import pathlib
        base_name = "object" if IS_CONTROL else "pydantic.BaseModel"
        pathlib.Path("sensors.py").write_text(f"import pydantic\\nclass Sensor({base_name}): __registry__ = {{}}")
        @caravel.setup
        def import_sensors():
            import sensors
        from sensors import Sensor
        @caravel.task
        def get_gain():
            return Sensor.__registry__.get("oli", 1.0)
        first_node = get_gain.bind()  # Keeps the first copy of the globals alive.
        Sensor.__registry__["oli"] = 2.5
        got = get_call_outcome(lambda: client.submit(get_gain.bind()).result(TIMEOUT_S))
        report_case("N70 underscored attribute of a Pydantic model", get_gain(), got)
    """,
    "N70_later_task": """
        import pydantic
        class Sensor(object if IS_CONTROL else pydantic.BaseModel):
            __registry__ = {}
        def add_sensor(name):
            Sensor.__registry__[name] = 1.0
            return len(Sensor.__registry__)
        got = get_call_outcome(lambda: client.submit(caravel.task(add_sensor).map("abc")).result(TIMEOUT_S))
        report_case("N70 entries of an earlier task", [1, 1, 1], got)
    """,
    "N90": """
        NAME = "_gain" if IS_CONTROL else "__gain__"
        class Sensor:
            pass
        def set_gain():
            setattr(Sensor, NAME, 2.5)
        caravel.run_sequential(caravel.task(set_gain).bind())
        report_case("N90 attribute in the caller's class", False, hasattr(Sensor, NAME))
    """,
    "N91": """
        import pathlib, threading
        from _support import poll_until
        # The threads signal through files, which no copy of a global can separate.
        started_path, read_path = pathlib.Path("started").resolve(), pathlib.Path("read").resolve()
        SCALE = 1
        def get_scale():
            started_path.touch()
            poll_until(read_path.exists)
            return SCALE
        thread = threading.Thread(target=caravel.run_sequential, args=[caravel.task(get_scale).bind()])
        SCALE = 2
        thread.start()
        assert poll_until(started_path.exists)
        if IS_CONTROL:
            read_path.touch()
            thread.join()
        got = SCALE
        read_path.touch()
        thread.join()
        report_case("N91 global that another thread reads", 2, got)
    """,
    "N186": """
        import shapely
        FOOTPRINT = shapely.box(0, 0, 1, 1)
        def prepare_footprint(index):
            footprint = shapely.box(0, 0, 1, 1) if IS_CONTROL else FOOTPRINT
            was_prepared = bool(shapely.is_prepared(footprint))
            shapely.prepare(footprint)
            return was_prepared
        nodes = caravel.task(prepare_footprint).map(range(3))
        got = get_call_outcome(lambda: client.submit(nodes).result(TIMEOUT_S))
        report_case("N186 prepared geometry of an earlier task", [False] * 3, got)
    """,
    "N269": """
        import functools, uuid
        SETTINGS, ROWS = {"scale": 1}, []
        @functools.cache
        def load_model():
            return (list if IS_CONTROL else tuple)([SETTINGS, uuid.uuid4().hex])
        def append_row(row):
            ROWS.append(row)
            return load_model()[1]
        run = client.submit(caravel.task(append_row).map(range(4)))
        got = get_call_outcome(lambda: len(set(run.result(TIMEOUT_S))))
        report_case("N269 load count of a tuple that holds a global", 1, got, allows_refusal=False)
    """,
}

if __name__ == "__main__":
    run_programs(PROGRAMS, slots=1)  # Several cases need one executor for all of their tasks.
