"""Tasks see the context of their client, which here shares nothing with the cluster's."""

import json
import os
import shutil
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

import caravel
from tests.live_files import glob_paths, read_files

SECRET = "hunter2-hunter2"
SCRIPT_PREFIX = """
import glob, os, pathlib, sys, caravel
client = caravel.connect(sys.argv[1])
def run_node(node, **options):
    try:
        return client.submit(node, **options).result()
    except caravel.CaravelError as error:
        return " ".join(str(error).split())
def run_task(function, **options):
    return run_node(caravel.task(function, retries=0).bind(), **options)
"""


@pytest.fixture(scope="module")
def single_slot_cluster():
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("WORKER_ONLY", "worker")
        cluster = caravel.LocalCluster(workers=1, slots=1)
    with cluster:
        yield cluster


@pytest.fixture
def run_script(single_slot_cluster, tmp_path):
    def run(source):
        (tmp_path / "main.py").write_text(SCRIPT_PREFIX + textwrap.dedent(source))
        return run_client(single_slot_cluster, tmp_path, API_TOKEN=SECRET).splitlines()

    return run


def run_client(cluster, directory, **variables):
    command = [sys.executable, "main.py", cluster.cluster_file]
    variables |= {"PATH": os.defpath, "HOME": "/home/analyst", "LOGNAME": "analyst"}
    return subprocess.check_output(command, cwd=directory, env=variables, text=True)


def test_programs_compute_what_their_direct_calls_compute(tmp_path, monkeypatch):
    package_directory = tmp_path / "site-packages" / "tile_accessors"
    package_directory.mkdir(parents=True)
    (package_directory / "__init__.py").touch()
    (package_directory / "reflectance.py").write_text(
        "import xarray\n"
        "xarray.register_dataarray_accessor('reflectance')(lambda array: array.item() / 4)"
    )
    shutil.copy(Path(__file__).with_name("context_programs.py"), tmp_path / "main.py")
    monkeypatch.setenv("PYTHONPATH", search_path := str(package_directory.parent))
    monkeypatch.setenv("WORKER_ONLY", "worker")
    variables = {"SCENE_ROOT": "/scenes", "SEASON": "wet", "BAND_RED": "4", "BAND_NIR": "8"}
    variables["GDAL_PAM_ENABLED"] = "NO"
    with caravel.LocalCluster(workers=1, slots=2) as cluster:
        results = json.loads(run_client(cluster, tmp_path, PYTHONPATH=search_path, **variables))
    assert len(results) > 20
    assert {name: pair for name, pair in results.items() if pair[0] != pair[1]} == {}


def test_unused_variable_is_not_sent(run_script):
    lines = run_script("""
        import subprocess
        from os import environ
        subprocess.run("true", env={**os.environ, **os.environ.copy()})
        print(run_task(lambda: dict(environ)))
    """)
    assert "'API_TOKEN' is private" in lines[0]
    assert SECRET not in lines[0]


def test_dotenv_variable_is_sent_only_if_named_or_read_by_a_used_package(
    run_script, single_slot_cluster, tmp_path
):
    secrets = {name: os.urandom(16).hex() for name in ("DB_PASSWORD", "AWS_SECRET_ACCESS_KEY")}
    variables = secrets | {"BAND": "4", "NUMPY_MODE": "strict", "COLUMNS": "7"}
    (tmp_path / ".env").write_text("\n".join(map("=".join, variables.items())))
    *values, library_error = run_script("""
        import dotenv, numpy, shutil, subprocess
        dotenv.load_dotenv(".env")
        os.environ.update(dotenv.dotenv_values(".env"), SEASON="wet")
        print(run_task(lambda: os.environ["BAND"]))
        print(run_task(lambda: subprocess.getoutput("printenv SEASON")))
        print(run_task(lambda: numpy and subprocess.getoutput("printenv NUMPY_MODE")))
        print(run_task(lambda: shutil.get_terminal_size()))
    """)
    assert values == ["4", "wet", "strict"]
    assert "'COLUMNS' is private" in library_error
    paths = glob_paths(Path(single_slot_cluster.cluster_file).parent, "**/*")
    for content in read_files(paths).values():
        assert not any(secret.encode() in content for secret in secrets.values())


def test_copy_of_the_environment_equals_the_clients_or_names_the_remedy(run_script):
    *comparisons, message = run_script("""
        NAME = "api_token"
        def select_names():
            return sorted(name for name in os.environ if name.lower().endswith(("token", "only")))
        def restore_environment():
            saved = os.environ.copy()
            os.environ.clear()
            size = len(os.environ)
            os.environ.update(saved)
            return size, os.environ["HOME"]
        for function in (
            lambda: dict(os.environ).get(NAME.upper(), "default") == "default",
            lambda: f"{os.environ.copy()[NAME.upper()]}",
            lambda: [name for name, value in os.environ.items() if "hunter" in value],
            lambda: len(list(os.environb.values())),
        ):
            print("environment_variables={" in str(run_task(function)))
        for function in (select_names, lambda: {**os.environ}["PATH"], restore_environment):
            print(run_task(function) == function())
        print(run_task(lambda: dict(os.environ).get("worker_only".upper(), "unset")))
    """)
    assert (comparisons, message) == (["True"] * 7, "unset")


def test_child_process_gets_the_workers_variables_through_a_copy(run_script):
    lines = run_script("""
        import subprocess
        def print_variables():
            variables = {**os.environ, "BAND": "4"}
            del variables["LOGNAME"]
            names = "band", "worker_only", "api_token", "logname", "path"
            command = "echo " + ",".join(f"`printenv {name.upper()}`" for name in names)
            return subprocess.check_output(command, shell=True, env=variables, text=True).strip()
        print(run_task(print_variables))
    """)
    assert lines == [f"4,worker,,,{os.environ['PATH']}"]


def test_read_of_private_variable_names_the_remedy(run_script):
    error, after_remedy, after_read = run_script("""
        def read_token():
            return os.getenv("api_token".upper(), "default")
        print(run_task(read_token))
        print(run_task(read_token, environment_variables={"api_token".upper(): "passed"}))
        read_token()
        print(run_task(read_token))
    """)
    assert "'API_TOKEN' is private" in error and "environment_variables=" in error
    assert (after_remedy, after_read) == ("passed", SECRET)


def test_private_variable_gives_no_default_to_a_library_function_as_task(run_script):
    (error,) = run_script("print(run_node(caravel.task(os.getenv, retries=0).bind('API_TOKEN')))")
    assert "'API_TOKEN' is private" in error


def test_variable_of_worker_is_readable_without_a_default(run_script):
    assert run_script("print(run_task(lambda: os.environ['WORKER_ONLY']))") == ["worker"]


def test_changes_of_a_task_do_not_reach_the_next(run_script):
    lines = run_script("""
        import decimal, warnings, numpy as np
        os.environ["MODE"] = "client"
        decimal.getcontext().prec = 5
        np.seterr(divide="raise")
        def change_context():
            state = os.getenv("MODE"), decimal.getcontext().prec, np.geterr()["divide"]
            state += (os.path.exists("main.py"), warnings.filters[0][0] == "error")
            os.environ["MODE"], decimal.getcontext().prec = "task", 9
            np.seterr(divide="ignore"), os.chdir("/"), warnings.simplefilter("error")
            return state
        print(*run_node([caravel.task(change_context).bind() for _ in range(3)]), sep="\\n")
    """)
    assert lines == ["('client', 5, 'raise', True, False)"] * 3


def test_options_apply_to_library_that_only_the_task_imports(run_script):
    lines = run_script("""
        import csv
        csv.field_size_limit(6)
        print(run_task(lambda: __import__("CSV".lower()).field_size_limit()))
    """)
    assert lines == ["6"]


def test_client_overrides_the_top_level_of_a_module(run_script, tmp_path):
    (tmp_path / "tasks.py").write_text(
        "import decimal, os\n"
        "os.environ['MODE'], decimal.getcontext().prec = 'module', 4\n"
        "def read_context(): return os.environ['MODE'], decimal.getcontext().prec"
    )
    lines = run_script("""
        import decimal, tasks
        os.environ["MODE"], decimal.getcontext().prec = "script", 28
        print(run_task(tasks.read_context))
    """)
    assert lines == ["('script', 28)"]


def test_repeated_runs_share_an_executor(run_script):
    lines = run_script("print(len({run_task(os.getpid) for _ in range(4)}))")
    assert lines == ["1"]


def test_functions_that_name_different_variables_share_an_executor(run_script):
    lines = run_script("""
        functions = lambda: (os.getpid(), None), lambda: (os.getpid(), os.getenv("API_TOKEN"))
        first, second = run_node([caravel.task(function).bind() for function in functions])
        print(first[0] == second[0], second[1])
    """)
    assert lines == [f"True {SECRET}"]


def test_missing_working_directory_refuses_only_relative_paths(run_script):
    absolute_result, *errors = run_script("""
        import fsspec, numpy as np, xarray
        os.mkdir("laptop"), os.chdir("laptop")
        functions = (
            lambda: os.path.exists("/tmp"),
            lambda: glob.glob("*.tif"),
            lambda: pathlib.Path("settings.yaml").exists(),
            lambda: open("map.tif", "w").close(),
            lambda: os.path.abspath("maps"),
            lambda: np.save("map.npy", 1),
            lambda: fsspec.filesystem("file").glob("scenes/*.tif"),
            lambda: len(fsspec.open_files("*.tif")),
            lambda: fsspec.filesystem("file").find("scenes"),
            lambda: xarray.open_mfdataset("scenes/*.nc"),
        )
        nodes = [caravel.task(function, retries=0).bind() for function in functions]
        os.chdir(".."), os.rmdir("laptop")
        print(*map(run_node, nodes), sep="\\n")
    """)
    assert (absolute_result, len(errors)) == ("True", 9)
    for error in errors:
        assert "cannot enter the client's working_directory" in error


def test_unpicklable_option_is_named(run_script):
    (error,) = run_script("""
        import dask, socket
        dask.config.set({"site.connection": socket.socket()})
        try:
            print(run_task(os.getpid))
        except caravel.SerializationError as error:
            print(error)
    """)
    assert "library option dask.site.connection" in error


@pytest.mark.parametrize("options", [["-c"], ["-W", "ignore", "-Buc"]])
def test_command_text_is_found_after_a_change_to_argv(single_slot_cluster, tmp_path, options):
    source = SCRIPT_PREFIX + textwrap.dedent("""
        import string
        sys.argv += "abcdefgh"
        string.digits = "01"
        print(run_task(lambda: string.digits))
    """)
    command = [sys.executable, *options, source, single_slot_cluster.cluster_file]
    assert subprocess.check_output(command, cwd=tmp_path, text=True) == "01\n"


def test_remote_traceback_starts_in_the_function(run_script, tmp_path):
    [text] = run_script("print(run_task(lambda: 1 / 0))")
    assert f'(most recent call last): File "{tmp_path / "main.py"}"' in text
