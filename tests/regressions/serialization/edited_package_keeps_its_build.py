"""K24: after an edit of an installed package, tasks run the old code and `reuse` takes old outputs.

With --control, a `.py` file of a pure-Python package is edited, which is refused. Needs pip.
"""

import os
import subprocess
import sys
import tempfile
import time
import zipfile
from pathlib import Path

from _cases import exit_with_lines, run_program
from _nodes import kill_node, list_nodes
from _support import IS_CONTROL, start_cluster_with_directory

READER = (
    "import pathlib\nGAIN = 1 * int(pathlib.Path(__file__).with_name('gain.txt').read_text())\n"
)
PROGRAM = """
    import os, pathlib, {package} as package
    node = caravel.task(lambda: package.GAIN).bind()
    path = pathlib.Path("run_id")
    if not path.exists():
        run = client.submit(node)
        path.write_text(run.id)
        report_case("K24 {package} before the edit", package.GAIN, run.result(TIMEOUT_S))
    else:
        reuse = path.read_text() if {uses_reuse} else None
        got = get_call_outcome(lambda: client.submit(node, reuse=reuse).result(TIMEOUT_S))
        report_case("K24 {package} {label}", package.GAIN, got)
"""


def install_package(directory, name, has_native_file):
    metadata = f"{name}-1.0.dist-info"
    files = {f"{name}/__init__.py": READER, f"{name}/gain.txt": "1"}
    files |= {f"{name}/libkernel.so": ""} if has_native_file else {}
    files[f"{metadata}/METADATA"] = f"Metadata-Version: 2.1\nName: {name}\nVersion: 1.0\n"
    files[f"{metadata}/WHEEL"] = "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n"
    wheel_path = directory / f"{name}-1.0-py3-none-any.whl"
    with zipfile.ZipFile(wheel_path, "w") as wheel:
        for path, text in files.items():
            wheel.writestr(path, text)
        wheel.writestr(f"{metadata}/RECORD", "".join(map(format_record, files, files.values())))
    options = ["--quiet", "--no-index", "--disable-pip-version-check", f"--target={directory}/site"]
    command = [sys.executable, "-m", "pip", "install", *options, wheel_path]
    subprocess.run(command, check=True, capture_output=True)


def format_record(path, text):
    import base64
    import hashlib

    digest = base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).rstrip(b"=")
    return f"{path},sha256={digest.decode()},{len(text)}\n"


def run_reader(package, label="", uses_reuse=False):
    (directory / package).mkdir(exist_ok=True)
    source = PROGRAM.format(package=package, label=label, uses_reuse=uses_reuse)
    return run_program(cluster, directory / package, source)


with tempfile.TemporaryDirectory() as package_directory:
    site = Path(package_directory, "site")
    install_package(site.parent, "pure_calibration", has_native_file=False)
    install_package(site.parent, "native_calibration", has_native_file=not IS_CONTROL)
    os.environ["PYTHONPATH"] = str(site)
    with start_cluster_with_directory() as (cluster, directory):
        lines = run_reader("pure_calibration") + run_reader("native_calibration")
        time.sleep(1)
        edited_source = READER.replace("1 *", "20 *")
        (site / "native_calibration/__init__.py").write_text(edited_source)
        if IS_CONTROL:
            (site / "pure_calibration/__init__.py").write_text(edited_source)
        else:
            (site / "pure_calibration/gain.txt").write_text("20")
        for package in "pure_calibration", "native_calibration":
            lines += run_reader(package, "new run") + run_reader(package, "reuse", True)
        kill_node(cluster, worker := list_nodes(cluster, "worker")[0])
        cluster.restart_node(worker.name)
        lines += run_reader("pure_calibration", "reuse after a worker restart", True)
exit_with_lines(lines)
