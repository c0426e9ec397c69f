"""Installs Caravel outside the checkout, without a package index, and runs a pipeline."""

import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

PROJECT_DIRECTORY = Path(__file__).parents[2]
PIP_OPTIONS = ["--quiet", "--no-index", "--no-deps", "--no-build-isolation", "--no-cache-dir"]

PIPELINE_SOURCE = """
import caravel

@caravel.task
def square(number):
    return number * number

@caravel.task
def describe_total(total):
    return f"total={total} package={caravel.__file__}"

def build_graph():
    squares = [square.bind(number) for number in range(10)]
    return describe_total.bind(caravel.reduce(caravel.task(sum), squares, arity=3))
"""


def run_command(*arguments, cwd):
    result = subprocess.run(arguments, cwd=cwd, capture_output=True, text=True, timeout=200)
    assert result.returncode == 0, result.stderr
    return result.stdout.strip()


def build_wheel(source_directory):
    run_command(sys.executable, "-m", "pip", "wheel", *PIP_OPTIONS, ".", cwd=source_directory)
    (wheel,) = source_directory.glob("*.whl")
    return wheel


def create_git_url(source_directory):
    if shutil.which("git") is None:
        pytest.skip("git is not installed")
    identity = ["-c", "user.name=test", "-c", "user.email=test@example.invalid"]
    for arguments in (["init"], ["add", "."], [*identity, "commit", "--no-gpg-sign", "-m", "Add"]):
        run_command("git", *arguments, cwd=source_directory)
    return f"git+{source_directory.as_uri()}"


@pytest.mark.parametrize("create_requirement", [build_wheel, create_git_url])
def test_installed_package_runs_a_pipeline(create_requirement, tmp_path, monkeypatch):
    monkeypatch.delenv("CARAVEL_CLUSTER", raising=False)
    monkeypatch.delenv("PYTHONPATH", raising=False)
    source_directory, environment = tmp_path / "source", tmp_path / "environment"
    shutil.copytree(
        PROJECT_DIRECTORY / "src",
        source_directory / "src",
        ignore=shutil.ignore_patterns("__pycache__"),
    )
    for name in ("pyproject.toml", "README.md", ".gitignore"):
        shutil.copy(PROJECT_DIRECTORY / name, source_directory)
    run_command(sys.executable, "-m", "venv", "--without-pip", environment, cwd=tmp_path)
    # This adds pip and the dependencies, but not the editable install, which is a .pth file too.
    (site_packages,) = environment.glob("lib/python*/site-packages")
    (site_packages / "dependencies.pth").write_text(sysconfig.get_path("purelib"))
    install_command = [environment / "bin/python", "-m", "pip", "install", "--ignore-installed"]
    run_command(*install_command, *PIP_OPTIONS, create_requirement(source_directory), cwd=tmp_path)
    shutil.rmtree(source_directory)

    (tmp_path / "pipeline.py").write_text(PIPELINE_SOURCE)
    command = environment / "bin/caravel"
    run_command(command, "up", "--workers", "2", "--slots", "1", "--detach", cwd=tmp_path)
    try:
        run_id = run_command(command, "submit", "pipeline.py:build_graph", cwd=tmp_path)
        run_command(command, "wait", run_id, cwd=tmp_path)
        output = run_command(command, "result", run_id, cwd=tmp_path)
    finally:
        run_command(command, "down", cwd=tmp_path)
    assert f"total=285 package={site_packages}" in output
