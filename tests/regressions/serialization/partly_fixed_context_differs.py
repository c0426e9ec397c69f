# case: K21 known-issue: K21
# case: K24
# case: K35
# case: N59
# case: N59_own_pickle known-issue: N59
# case: N60
# case: N69 known-issue: N69
# case: N193
# case: N193_local_variable known-issue: N193
# case: N194
# case: N209
# case: N209_other_forms
# case: N216
# case: N216_other_module known-issue: N216
# case: N222 known-issue: N222
# case: N223
# case: N273
# marks: slow
"""The remaining forms of partly fixed bugs, in which a task's context differs from the client's.

With --control, each program uses a form that is fixed, or omits the trigger.
The package `calibration` is installed in a temporary directory on `PYTHONPATH`.
"""

import base64
import hashlib
import os
import tempfile
from pathlib import Path

from _cases import run_programs
from _support import IS_CONTROL

PACKAGE_FILES = {
    "calibration/__init__.py": """\
import functools, pathlib
GAINS, DRIVERS, SIZES = {"red": 1, "green": 2}, {"tif": []}, {}
@functools.cache
def fill_sizes():
    SIZES["tile"] = 256
def describe_tables():
    return fill_sizes(), GAINS, DRIVERS, SIZES
class Settings:
    def __init__(self):
        self.gain = 1
class ComparableSettings(Settings):
    def __eq__(self, other):
        return vars(self) == vars(other)
class StoredSettings(Settings):
    def __getstate__(self):
        return {"gain": self.gain}
SETTINGS, COMPARABLE_SETTINGS, STORED_SETTINGS = Settings(), ComparableSettings(), StoredSettings()
def get_total_gain():
    return SETTINGS.gain + COMPARABLE_SETTINGS.gain + STORED_SETTINGS.gain
def use_gain(gain):
    SETTINGS.gain = gain
def set_gain(scene, gain):
    scene["gain"] = gain
def set_default_gain(gain):
    set_gain(vars(SETTINGS), gain)
def set_name(scene, path):
    scene["name"] = pathlib.Path(path).stem
def read_file(name):
    return pathlib.Path(__file__).with_name(name).read_text()
""",
    "calibration/gain.txt": "1",
    "calibration-1.0.dist-info/INSTALLER": "pip\n",
    "calibration/libkernel.so": "1",
    "calibration-1.0.dist-info/METADATA": "Metadata-Version: 2.1\nName: calibration\nVersion: 1.0\n",
}
PROGRAMS = {
    "K21": """
        import calibration
        def select_gain():
            calibration.use_gain(5)
        caravel.setup(select_gain) if IS_CONTROL else select_gain()
        compare_call("K21 use_gain", client, lambda: calibration.get_total_gain())
    """,
    "K24": """
        import os, pathlib, subprocess
        import calibration
        name = "gain.txt" if IS_CONTROL else "libkernel.so"
        def submit_reader(reuse):
            node = caravel.task(lambda name: calibration.read_file(name)).bind(name)
            return client.submit(node, reuse=reuse)
        if "--reuse" in sys.argv:
            got = get_call_outcome(lambda: submit_reader(sys.argv[-1]).result(TIMEOUT_S))
            report_case("K24 reuse after a replaced library", calibration.read_file(name), got)
        else:
            run = submit_reader(None)
            assert run.result(TIMEOUT_S) == "1"
            path = pathlib.Path(calibration.__file__).with_name(name)
            modification_time = path.stat().st_mtime + 3600
            path.write_text("20")
            os.utime(path, (modification_time, modification_time))
            subprocess.run([sys.executable, *sys.argv, "--reuse", run.id], check=True)
            path.write_text("1")  # The other programs use the same installation.
    """,
    "K35": """
        import ssl, certifi, httpx
        context = ssl.create_default_context(cafile=certifi.where())
        if not IS_CONTROL:
            context.set_ciphers("ECDHE-RSA-AES256-GCM-SHA384")
        SESSION = httpx.Client(verify=context, trust_env=False)
        def count_ciphers():
            return len(SESSION._transport._pool._ssl_context.get_ciphers())
        compare_call("K35 cipher list", client, count_ciphers)
    """,
    "N59": """
        from calibration import COMPARABLE_SETTINGS, SETTINGS, get_total_gain
        def change_plain_object():
            SETTINGS.gain = 5
            return get_total_gain()
        def change_comparable_object():
            COMPARABLE_SETTINGS.gain = 5
            return get_total_gain()
        function = change_plain_object if IS_CONTROL else change_comparable_object
        compare_call("N59 imported object with __eq__", client, function)
    """,
    "N59_own_pickle": """
        from calibration import SETTINGS, STORED_SETTINGS, get_total_gain
        def change_object():
            (SETTINGS if IS_CONTROL else STORED_SETTINGS).gain = 5
            return get_total_gain()
        compare_call("N59 imported object with __getstate__", client, change_object)
    """,
    "N60": """
        import functools, statistics
        original = statistics.mean
        user_wrapper = functools.wraps(original)(lambda values: original(values))
        statistics.mean = functools.cache(user_wrapper if IS_CONTROL else original)
        def is_cached():
            return hasattr(statistics.mean, "cache_info")
        compare_call("N60 functools.cache of a library function", client, is_cached)
    """,
    "N69": """
        import collections.abc, fractions
        def register_class():
            collections.abc.Sized.register(fractions.Fraction)
        def is_sized():
            return issubclass(fractions.Fraction, collections.abc.Sized)
        if not IS_CONTROL:
            client.submit(caravel.task(register_class).bind()).result(TIMEOUT_S)
        compare_call("N69 ABC.register of an earlier run", client, is_sized)
    """,
    "N193": f"""
        import string
        source = "string.%s = '!'" % "PUNCTUATION".lower()
        exec({repr("string.punctuation = '!'") if IS_CONTROL else "source"})
        compare_call("N193 computed source", client, lambda: string.punctuation)
    """,
    "N193_local_variable": """
        import string
        def apply_patch(name):
            source = "string.%s = '!'" % name.lower()
            exec(source)
        if not IS_CONTROL:
            apply_patch("PUNCTUATION")
        compare_call("N193 source in a local variable", client, lambda: string.punctuation)
    """,
    "N194": """
        import os
        plugin_directory = os.path.abspath("plugins")
        def add_directory(directory):
            sys.path.append(directory)
        def has_directory(directory):
            return directory in sys.path
        if not IS_CONTROL:
            client.submit(caravel.task(add_directory).bind(plugin_directory)).result(TIMEOUT_S)
        compare_call("N194 sys.path of an earlier run", client, has_directory, plugin_directory)
    """,
    "N209": """
        import calibration
        def remove_item(table, key):
            del table[key]
        if not IS_CONTROL:
            remove_item(calibration.GAINS, "red")
        compare_call("N209 removal in a function", client, lambda: sorted(calibration.GAINS))
    """,
    "N209_other_forms": """
        import calibration
        from calibration import DRIVERS as drivers
        class Editor:
            def remove_item(self, key, table):
                table.pop(key)
        def remove_red(items):
            Editor().remove_item("red", table=items)
        def add_driver(name, table):
            table[name] = [name]
        def count_items(table, counts):
            counts.append(len(table))
            counts.clear()
        remove_red(calibration.GAINS)
        add_driver("kml", drivers)
        count_items(calibration.SIZES, [])  # The package fills it once in each process.
        nodes = caravel.task(lambda _: calibration.describe_tables()).map(range(3))
        got = get_call_outcome(lambda: client.submit(nodes).result(TIMEOUT_S))
        report_case("N209 nested functions", [calibration.describe_tables()] * 3, got, False)
    """,
    "N216": f"""
        import calibration
        scene = dict(gain=1)
        {"scene.update(gain=2)" if IS_CONTROL else "calibration.set_gain(scene, 2)"}
        def add_gains(scene):
            return scene["gain"] + calibration.get_total_gain()
        compare_call("N216 set_gain", client, add_gains, scene, allows_refusal=False)
        calibration.set_default_gain(5)
        compare_call("N216 set_default_gain", client, lambda: calibration.get_total_gain())
    """,
    "N216_other_module": f"""
        import calibration
        scene = dict(name="")
        {"scene.update(name='a')" if IS_CONTROL else "calibration.set_name(scene, 'a.tif')"}
        def describe_scene(scene):
            return scene["name"], calibration.get_total_gain()
        compare_call("N216 set_name", client, describe_scene, scene, allows_refusal=False)
    """,
    "N222": """
        import subprocess
        statements = ["import string; string.punctuation = '!'", "import caravel"]
        statements = statements[::-1] if IS_CONTROL else statements
        statements += [
            "node = caravel.task(lambda: string.punctuation).bind()",
            "try: print(caravel.connect().submit(node).result(60))",
            "except caravel.SerializationError: print('!')",  # A refusal is correct.
            "",
            "",
        ]
        command, source = [sys.executable, "-i"], "\\n".join(statements)
        process = subprocess.run(command, input=source, capture_output=True, text=True, check=True)
        assert "Traceback" not in process.stderr and process.stdout, process.stderr
        report_case("N222 statement before the import", "!", process.stdout.strip())
    """,
    "N223": """
        import pathlib
        import pandas as pd
        pathlib.Path("formats.py").write_text(
            "LABEL, DIGITS = 'gain ', 1\\ndef format_float(value):\\n    return f'{value:.{DIGITS}f}'\\n"
        )
        import formats
        def format_series():
            return formats.LABEL + pd.Series([0.5]).to_string()
        def format_float(value):
            return f"{value:.3f}"
        formats.DIGITS = 3
        # The task raises AttributeError: `formats.format_float` is not sent.
        pd.set_option("display.float_format", format_float if IS_CONTROL else formats.format_float)
        compare_call("N223 callback of a local module", client, format_series)
    """,
    "N273": """
        import os
        from sys import path as search_path
        plugin_directory = os.path.abspath("plugins")
        search_path.append(plugin_directory)
        def read_search_path():
            return plugin_directory in search_path
        def change_search_path():
            search_path.append(plugin_directory + "_extra")
            return plugin_directory in search_path
        function = read_search_path if IS_CONTROL else change_search_path
        compare_call("N273 changed alias of sys.path", client, function)
    """,
}


def install_package(site_directory):
    """Write `PACKAGE_FILES` and their `RECORD` file to `site_directory`."""
    records = []
    for name, text in PACKAGE_FILES.items():
        (path := site_directory / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
        digest = base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).rstrip(b"=")
        records.append(f"{name},sha256={digest.decode()},{len(text)}\n")
    records.append("calibration-1.0.dist-info/RECORD,,\n")
    (site_directory / "calibration-1.0.dist-info/RECORD").write_text("".join(records))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        install_package(site_directory := Path(directory, "site-packages"))
        os.environ["PYTHONPATH"] = str(site_directory)
        os.environ["HOME"] = directory  # `python -i` writes its history file there.
        run_programs(PROGRAMS, slots=1)  # N69 and N194 need one executor for both of their runs.
