import contextlib
import os
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

import caravel
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import ListWorkers, WorkerInfo
from caravel.protocol.limits import DECLINED_RUN_TIMEOUT_S
from tests.package_index import (
    install_wheel,
    list_build_processes,
    read_version,
    run_worker,
    serve_package_index,
)
from tests.support import run_caravel, submit_sum, wait_until

CLIENT_SCRIPT = """
import sys, caravel, {name}
@caravel.task(retries=0)
def get_version(_index):
    return {name}.VERSION
try:
    print(caravel.connect(sys.argv[1]).submit(get_version.map(range(8))).id)
except caravel.IncompatibleVersionError as error:
    print(error)
"""


@pytest.fixture(scope="module")
def index():
    with serve_package_index() as index:
        yield index


@pytest.fixture(scope="module")
def cluster(index, tmp_path_factory):
    """Its workers have own 1.0, which the index lacks."""
    environment = install_wheel(tmp_path_factory.mktemp("worker"), "own", "1.0")
    with contextlib.ExitStack() as stack:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("PYTHONPATH", environment["PYTHONPATH"])
            cluster = stack.enter_context(caravel.LocalCluster(workers=0, slots=1, shards=1))
        for _ in range(2):
            cluster.add_worker(install_packages=True)
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.connect() as client:
        yield client


def submit_from_client(cluster, name, environment):
    command = [sys.executable, "-c", CLIENT_SCRIPT.format(name=name), cluster.cluster_file]
    return subprocess.check_output(command, env=environment, text=True).strip()


def get_failure(run):
    with pytest.raises(caravel.RunFailedError) as error:
        run.result(timeout=120)
    return str(error.value)


def test_workers_install_the_clients_version(index, cluster, client, tmp_path):
    for version in ("2.0.1", "2.0.2", "3.0"):
        index.publish_wheel("own", version)
    run_id = submit_from_client(cluster, "own", install_wheel(tmp_path / "new", "own", "2.0.1"))
    assert client.get_run(run_id).result(timeout=120) == ["2.0.1"] * 8
    run_id = submit_from_client(cluster, "own", install_wheel(tmp_path / "old", "own", "1.0"))
    assert client.get_run(run_id).result(timeout=120) == ["1.0"] * 8
    assert index.download_counts["own"] == 1


def test_one_client_has_several_environments(index, client):
    for version in ("1.0", "2.0"):
        index.publish_wheel("bands", version)
    for version in ("1.0", "2.0", "1.0"):
        nodes = read_version.map(["bands"] * 8)
        run = client.submit(nodes, requirements=[f"bands=={version}"])
        assert run.result(timeout=120) == [version] * 8
    assert index.download_counts["bands"] == 2
    assert "No module named 'bands'" in get_failure(client.submit(read_version.bind("bands")))


def test_dependencies_are_the_workers_own_where_possible(index, client):
    index.publish_wheel("masks", "1.0", requirements=["own", "numpy", "msgspec", "clouds>1"])
    index.publish_wheel("clouds", "1.5")
    index.publish_wheel("own", "3.0")
    run = client.submit(read_version.map(["masks", "clouds", "own"]), requirements=["Masks"])
    assert run.result(timeout=120) == ["1.0", "1.5", "1.0"]


def test_environment_reaches_returned_graphs_and_child_processes(index, client):
    files = {"extra.pth": "extra_modules", "extra_modules/from_pth.py": "VERSION = 'pth'"}
    index.publish_wheel("children", "1.0", files=files)
    index.publish_wheel("typing_extensions", "99.0")

    @caravel.task
    def run_child():
        command = [sys.executable, "-c", "import children; print(children.VERSION, end='')"]
        text = subprocess.check_output(command, text=True)
        return [text, *read_version.map(["children", "from_pth", "typing_extensions"])]

    run = client.submit(run_child.bind(), requirements=["children", "typing-extensions==99"])
    assert run.result(timeout=120) == ["1.0", "1.0", "pth", "99.0"]


def test_every_interface_takes_requirements(index, cluster, client, tmp_path):
    index.publish_wheel("everywhere", "1.0")
    graph = {"version": (lambda: __import__("everywhere").VERSION,)}
    options = {"requirements": ["everywhere==1.0"]}
    assert client.submit_graph(graph, "version", **options).result(timeout=120) == "1.0"
    assert client.get(graph, "version", **options) == "1.0"
    (path := tmp_path / "pipeline.py").write_text(
        "import caravel\n@caravel.task\ndef read():\n    import everywhere\n"
        "    return everywhere.VERSION\ndef build():\n    return read.bind()\n"
    )
    arguments = f"{path}:build", "--requirement=everywhere==1.0", "--cluster", cluster.cluster_file
    run_id = run_caravel("submit", *arguments).stdout.strip()
    assert client.get_run(run_id).result(timeout=120) == "1.0"
    assert index.download_counts["everywhere"] == 1


def test_build_holds_no_slot_and_blocks_no_other_build(index, cluster, client):
    index.publish_wheel("slow", "1.0")
    index.publish_wheel("fast", "1.0")
    with index.hold_downloads("slow"):
        run = client.submit(read_version.map(["slow"] * 8), requirements=["slow"])
        arguments = "status", run.id, "--cluster", cluster.cluster_file
        wait_until(lambda: "build its package environment" in run_caravel(*arguments).stdout)
        assert submit_sum(client).wait(timeout=120) == "completed"
        fast_run = client.submit(read_version.map(["fast"] * 8), requirements=["fast"])
        assert fast_run.result(timeout=120) == ["1.0"] * 8
    assert run.result(timeout=120) == ["1.0"] * 8
    assert index.download_counts["slow"] == 1


def test_uninstallable_package_fails_the_run_with_the_reason(index, client):
    index.files["source-1.0.tar.gz"] = b"never built"
    index.publish_wheel("demanding", "1.0", requirements=["msgspec<0.1"])
    index.publish_wheel("corrupt", "1.0")
    index.files["corrupt-1.0-py3-none-any.whl"] = index.files[
        "corrupt-1.0-py3-none-any.whl"
    ].replace(b"VERSION", b"version")
    for requirement, reason in (
        ("absent==1.0", "absent was not found in the package registry"),
        ("source", "no usable wheels"),
        ("demanding", "the worker's own version of msgspec"),
        ("corrupt", "corrupt==1.0"),
        ("local.whl", "local-whl was not found"),
    ):
        run = client.submit(read_version.map(["os"] * 4), requirements=[requirement])
        assert reason in get_failure(run)
    assert not index.download_counts["source"]


def test_client_package_that_differs_from_the_index_is_not_replaced(
    index, cluster, client, tmp_path
):
    index.publish_wheel("forked", "1.0")
    environment = install_wheel(tmp_path, "forked", "1.0", files={"forked/patch.py": "x = 1"})
    run_id = submit_from_client(cluster, "forked", environment)
    assert "the index's forked 1.0 has other files" in get_failure(client.get_run(run_id))
    path = tmp_path / "site-packages" / "forked" / "patch.py"
    path.write_text("x = 2")
    os.utime(path, (path.stat().st_atime, path.stat().st_mtime + 10))
    assert "has edited files" in submit_from_client(cluster, "forked", environment)


def test_retry_and_reuse_keep_the_lock(index, client, tmp_path):
    index.publish_wheel("moving", "1.0")
    first = read_version.options(checkpoint=True).bind("moving")
    marker_path = tmp_path / "marker"
    gate = caravel.task(lambda _, path: os.path.getsize(path), retries=0)
    outputs = [first, read_version.bind("moving", gate.bind(first, str(marker_path)))]
    failed_run = client.submit(outputs, requirements=["moving"])
    assert failed_run.wait(timeout=120) == "failed"
    marker_path.touch()
    index.publish_wheel("moving", "2.0")
    assert failed_run.retry().result(timeout=120) == ["1.0", "1.0"]
    for requirements, reused_run, version in (
        (["moving"], failed_run, "1.0"),
        (["moving>=2"], failed_run, "2.0"),
        (["moving"], None, "2.0"),
    ):
        run = client.submit(outputs, requirements=requirements, reuse=reused_run)
        assert run.result(timeout=120) == [version, version]


def find_uv_process(cluster, package_name):
    for process in list_build_processes(cluster):
        with contextlib.suppress(psutil.Error, OSError):  # An earlier test's build is ending.
            path = Path(f"/proc/{process.pid}/cwd/requirements.txt")
            if "install" in process.cmdline() and package_name in path.read_text():
                return process
    raise AssertionError(f"no uv process installs {package_name=}")


@pytest.mark.usefixtures("mount_namespace_command")
def test_tasks_cannot_change_an_environment(index, cluster, client):
    index.publish_wheel("shared", "1.0")
    index.publish_wheel("pending", "1.0")

    @caravel.task(retries=0)
    def list_possible_changes(cache_directory, builder_pids):
        path = __import__("shared").__file__
        changes = [
            lambda: open(path, "a").close(),
            lambda: os.unlink(path),
            lambda: os.mkdir(f"{cache_directory}/environments/planted"),
            lambda: os.rename(cache_directory, f"{cache_directory}-moved"),
            *(lambda x=x: open(f"/proc/{x}/root{path}", "a").close() for x in builder_pids),
        ]
        possible_indices = []
        for change_index, apply_change in enumerate(changes):
            with contextlib.suppress(OSError):
                apply_change()
                possible_indices.append(change_index)
        return possible_indices

    with index.hold_downloads("pending"), cluster.connect("ada") as user_client:
        pending_run = client.submit(read_version.bind("pending"), requirements=["pending"])
        index.wait_for_downloads("pending", 1)
        builders = [uv := find_uv_process(cluster, "pending"), uv.parent()]
        for builder in builders:
            assert not os.path.exists(f"/proc/{builder.pid}/root{cluster.cluster_file}")
            assert str(cluster.cluster_file) not in str(builder.environ())
        node = list_possible_changes.bind(
            str(cluster.directory / "package-cache"), [builder.pid for builder in builders]
        )
        assert user_client.submit(node, requirements=["shared"]).result(timeout=120) == []
    assert pending_run.result(timeout=120) == "1.0"


def test_tasks_move_from_a_worker_whose_build_hangs(index, cluster, client, tmp_path):
    index.publish_wheel("uneven", "1.0")
    options = {"requirements": ["uneven==1.0"], "pool": "uneven"}
    cluster.add_worker(pool="uneven", install_packages=True)
    assert client.submit(read_version.bind("uneven"), **options).result(timeout=120) == "1.0"

    @caravel.task(retries=0)
    def read_version_after_download(_index):
        wait_until((tmp_path / "downloading").exists, 120)
        return __import__("uneven").VERSION

    worker_options = "--install-packages", "--pool=uneven", f"--directory={tmp_path}"
    with run_worker(cluster, *worker_options), index.hold_downloads("uneven"):
        wait_until(lambda: sum(item.pool == "uneven" for item in list_workers(cluster)) == 2)
        run = client.submit(read_version_after_download.map(range(8)), **options)
        index.wait_for_downloads("uneven", 2)
        (tmp_path / "downloading").touch()
        assert run.result(timeout=120) == ["1.0"] * 8


def test_failed_install_is_no_allowed_failure(client):
    node = read_version.options(allow_failure=True).bind("os")
    assert "absent was not found" in get_failure(client.submit(node, requirements=["absent"]))


def test_tasks_with_resources_get_the_environment(index, cluster, client):
    index.publish_wheel("models", "1.0")
    cluster.add_worker(pool="licensed", resources={"license": 1}, install_packages=True)
    licensed = read_version.options(pool="licensed", resources={"license": 1})
    nodes = [licensed.bind("models", read_version.bind("models")) for _ in range(4)]
    assert client.submit(nodes, requirements=["models"]).result(timeout=120) == ["1.0"] * 4


def test_example_of_the_docs(index, tmp_path):
    source = "def naturalsize(byte_count):\n    return f'{byte_count / 1e6} MB'"
    index.publish_wheel("humanize", "4.11.0", files={"humanize/__init__.py": source})
    text = (Path(__file__).parents[2] / "docs" / "packages.md").read_text()
    (path := tmp_path / "page.py").write_text(text.split("```python")[1].split("```")[0])
    assert subprocess.check_output([sys.executable, path], text=True) == "3.0 MB\n"


def test_bad_requirements_are_refused_before_the_run_is_saved(cluster, client):
    cluster.add_worker(pool="plain")
    run_count = len(client.list_runs(limit=None))
    node = read_version.bind("os")
    with pytest.raises(caravel.InvalidArgumentError, match="requirements has '--no-binary"):
        client.submit(node, requirements=["--no-binary :all:"])
    with pytest.raises(caravel.IncompatibleVersionError, match="--install-packages"):
        client.submit(node, requirements=["bands"], pool="plain")
    assert len(client.list_runs(limit=None)) == run_count
    with pytest.raises(caravel.ConfigurationError, match="package_cache_size=0"):
        cluster.add_worker(install_packages=True, package_cache_size=0)


def test_run_waits_after_its_last_matching_worker_leaves(index, tmp_path):
    index.publish_wheel("rare", "1.0")
    environment = install_wheel(tmp_path, "rare", "1.0")
    started_path, finish_path = tmp_path / "started", tmp_path / "finish"
    script = f"""
import os, pathlib, sys, time, caravel, rare
@caravel.task(retries=0)
def get_version(_index):
    pathlib.Path({str(started_path)!r}).touch()
    while not os.path.exists({str(finish_path)!r}):
        time.sleep(0.02)
    return rare.VERSION
print(caravel.connect(sys.argv[1]).submit(get_version.map(range(8))).id)
"""
    with (
        caravel.LocalCluster(workers=1, slots=1, shards=1) as cluster,
        cluster.connect() as client,
    ):
        with run_worker(cluster, environment=environment) as worker:
            wait_until(lambda: len(list_workers(cluster)) == 2)
            command = [sys.executable, "-c", script, cluster.cluster_file]
            run_id = subprocess.check_output(command, env=environment, text=True).strip()
            wait_until(started_path.exists)
            worker.kill()
        run = client.get_run(run_id)
        wait_until(lambda: "has its packages (rare==1.0)" in (run.get_info().stall_reason or ""))
        with pytest.raises(TimeoutError):
            run.wait(timeout=DECLINED_RUN_TIMEOUT_S + 2)
        finish_path.touch()
        with run_worker(cluster, "--install-packages", "--count=2", "--package-cache-size=1GiB"):
            assert run.result(timeout=120) == ["1.0"] * 8
            assert not any(worker.local_failure_count for worker in list_workers(cluster))
        assert index.download_counts["rare"] == 1


def list_workers(cluster):
    config = load_cluster_config(cluster.cluster_file)
    return call_shard(config, 0, ListWorkers(), list[WorkerInfo])
