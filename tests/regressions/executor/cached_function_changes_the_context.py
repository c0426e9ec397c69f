# marks: slow
"""N444: A cache hit in a later task has the call's changes to the context, and no other task has.

One executor runs all tasks. Each program also counts the calls of its loader.
"""

from _cases import run_programs

HEADER = """
        import functools, logging, os, pathlib, pickle, sys, uuid, warnings
        cache = (lambda function: function) if IS_CONTROL else functools.cache
        def call_directly(function, item):
            path = os.path.abspath("expected.pickle")
            if (pid := os.fork()) == 0:
                pathlib.Path(path).write_bytes(pickle.dumps(function(item)))
                os._exit(0)
            os.waitpid(pid, 0)
            return pickle.loads(pathlib.Path(path).read_bytes())
        def compare_tasks(name, function, items, max_call_count=1):
            pairs = client.submit(caravel.task(function, retries=0).map(items)).result(TIMEOUT_S)
            expected = [call_directly(function, item)[0] for item in items]
            report_case(name, expected, [value for value, _ in pairs], allows_refusal=False)
            call_count = len({call_id for _, call_id in pairs} - {None})
            report_case(f"{name}: few calls", True, IS_CONTROL or call_count <= max_call_count)
"""
PROGRAMS = {
    "settings": """
        import decimal, matplotlib, numpy, pandas
        os.mkdir("tiles")
        @cache
        def configure_process():
            os.environ["TILE_MODE"] = "fast"
            matplotlib.rcParams["lines.linewidth"] = 7
            pandas.set_option("display.precision", 2)
            numpy.seterr(divide="raise")
            decimal.getcontext().prec = 3
            warnings.simplefilter("error", RuntimeWarning)
            sys.path.insert(0, "plugins")
            os.umask(0o027)
            os.chdir("tiles")
            return uuid.uuid4()
        ROWS = []
        def read_settings(index):
            ROWS.extend(range(index % 2))  # The executor loads the function again.
            call_id = None if index == 2 else configure_process()
            return [
                os.environ.get("TILE_MODE"), matplotlib.rcParams["lines.linewidth"],
                pandas.get_option("display.precision"), numpy.geterr(), decimal.getcontext().prec,
                warnings.filters[0][::2] == ("error", RuntimeWarning, 0), sys.path[0] == "plugins",
                os.umask(0), os.getcwd(),
            ], call_id
        compare_tasks("settings", read_settings, range(6))
    """,
    "logging": """
        @cache
        def get_logger(name):
            if name == "root":
                logging.basicConfig(filename="root.log", level=logging.INFO, force=True)
            else:
                logging.getLogger(name).setLevel(logging.INFO)
                logging.getLogger(name).addHandler(logging.FileHandler(f"{name}.log"))
            return logging.getLogger(name), uuid.uuid4()
        def count_records(names):
            text = uuid.uuid4().hex
            for name in names:
                logger, call_id = get_logger(name)
                logger.info(text)
            return [min(pathlib.Path(f"{name}.log").read_text().count(text), 2 - IS_CONTROL) for name in names], call_id
        compare_tasks("root logger", count_records, [["root"]] * 3)
        compare_tasks("named loggers", count_records, ["ab", "b", "a", "ba"], 2)
    """,
    "arguments": """
        @cache
        def select_mode(index, mode):
            os.environ["TILE_MODE"] = mode
            return uuid.uuid4()
        def read_mode(calls):
            call_ids = [select_mode(index, mode=mode) for index, mode in calls]
            return os.environ.get("TILE_MODE"), call_ids[-1]
        calls = [(index, "fast") for index in range(20)]
        items = [calls, calls[-1:], [(0, "exact")], calls[:1], [(0, "exact")], calls[-1:]]
        compare_tasks("arguments", read_mode, items, 4)
    """,
    "earlier_changes": """
        import pandas
        @cache
        def set_precision():
            pandas.set_option("display.precision", 2)
            return uuid.uuid4()
        def read_options(row_count):
            if row_count:
                pandas.set_option("display.max_rows", row_count)
            call_id = set_precision()
            return [pandas.get_option(f"display.{name}") for name in ("precision", "max_rows")], call_id
        compare_tasks("a task's own options", read_options, [5, 0, 7, 5, 0, 7], 3)
    """,
    "nested_calls": """
        import pandas
        @functools.cache
        def set_precision(digit_count):
            pandas.set_option("display.precision", digit_count)
        @functools.cache
        def configure_reports():
            set_precision(2)
        @cache
        def load_areas():
            configure_reports()
            return uuid.uuid4()
        @cache
        def load_labels():
            with pandas.option_context("display.precision", 4):
                set_precision(2)
            return uuid.uuid4()
        def run_steps(steps):
            precisions, call_id = [], None
            for step in steps:
                if step in "al":
                    call_id = load_areas() if step == "a" else load_labels()
                elif step in "23":
                    set_precision(int(step))
                elif step == "c":
                    set_precision.cache_clear()
                else:
                    pandas.set_option("display.precision", int(step))
                precisions.append(pandas.get_option("display.precision"))
            return precisions, call_id
        compare_tasks("nested calls", run_steps, ["a52", "a52", "52", "a532", "a52"])
        compare_tasks("a restored change", run_steps, ["l2", "l2", "2", "l2"])
        compare_tasks("the nested call first", run_steps, ["a", "26a", "a", "26a"], 2)
        compare_tasks("a cleared nested call", run_steps, ["a52", "a5c2", "a52", "a52"], 2)
    """,
    "cached_properties": """
        class Settings:
            @functools.cached_property
            def rows(self): return ([],)
        SETTINGS = Settings()
        @cache
        def load_rows():
            SETTINGS.rows[0].append("header")
            return SETTINGS
        def add_row(row):
            load_rows().rows[0].append(row)
            return SETTINGS.rows, None
        compare_tasks("a list in a tuple", add_row, range(4))
    """,
    "incidental_changes": """
        import tempfile
        @cache
        def load_model(name):
            logging.warning("loading from %s", tempfile.gettempdir())
            warnings.simplefilter("ignore", DeprecationWarning)
            return uuid.uuid4()
        def use_models(names):
            if len(names) == 1:
                logging.warning("one model")
            return None, [load_model(name) for name in names][-1]
        compare_tasks("incidental changes", use_models, ["ab", "b", "b", "ab"])
    """,
    "cache_clear": """
        @(functools.cache if IS_CONTROL else functools.lru_cache(1))
        def read_file():
            os.environ.update({} if IS_CONTROL else {"TILE_MODE": "fast"})
            return pathlib.Path("value.txt").read_text()
        def write_file(text):
            pathlib.Path("value.txt").write_text(text)
            read_file.cache_clear()
            return read_file(), None
        compare_tasks("cache_clear", write_file, "abc")
    """,
    "figures": """
        import matplotlib.pyplot as plt
        @cache
        def get_figure(index):
            return plt.figure(), uuid.uuid4()
        def count_open_figures(_):
            figures, call_ids = zip(*map(get_figure, range(12)))
            return sum(plt.fignum_exists(item.number) for item in figures), call_ids[-1]
        compare_tasks("figures after the eighth miss", count_open_figures, range(3))
    """,
}

if __name__ == "__main__":
    run_programs({name: HEADER + text for name, text in PROGRAMS.items()}, slots=1)
