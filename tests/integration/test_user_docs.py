"""Runs the code blocks of the users' documentation in order, as a reader would."""

import importlib
import inspect
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from synthetic_scene import generate_scene

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"
README_NAME = "../README.md"
PAGE_NAMES = [README_NAME, "tutorial.md", "api.md", "cli.md", "dask.md", "dynamic-graphs.md"]
PAGE_NAMES += ["code-and-values.md", "context.md", "debugging.md", "execution.md", "memory.md"]
PAGE_NAMES += ["gpus.md", "http-api.md", "patterns.md", "pipelines.md"]
PAGE_NAMES += ["random-numbers.md", "reuse.md", "side-effects.md", "stalled-tasks.md"]
PAGE_NAMES += ["suspended-tasks.md"]


@pytest.mark.parametrize("page_name", PAGE_NAMES)
def test_examples_run(page_name, cluster, tmp_path):
    """A block that starts with `# NAME.py` is a file; the others form one script per language."""
    text = (DOCS_DIRECTORY / page_name).read_text()
    scripts = {"python": "", "bash": ""}
    for language, source in re.findall(r"^```(python|bash)\n(.*?)^```", text, re.M | re.S):
        if match := re.match(r"# (\w+\.py)\n", source):
            (tmp_path / match[1]).write_text(source)
        else:
            scripts[language] += source
    assert any(scripts.values())
    if page_name == README_NAME:
        (tmp_path / "output").mkdir()
        generate_scene(tmp_path / "output" / "generated_scene.tif", 2048)
    (tmp_path / "page.py").write_text(scripts["python"])
    environment = os.environ | {
        "CARAVEL_CLUSTER": str(cluster.cluster_file),
        "no_proxy": "127.0.0.1",  # For curl.
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
    }
    for command in ([sys.executable, "page.py"], ["bash", "-euc", scripts["bash"]]):
        assert subprocess.run(command, cwd=tmp_path, env=environment).returncode == 0


def test_names_in_stored_pickles_exist():
    text = (DOCS_DIRECTORY / "stored-formats.md").read_text()
    section = text.split("## Names in stored pickles")[1].split("##")[0]
    rows = re.findall(r"^\| `([\w.]+)` \| (.*)", section, re.M)
    assert rows
    for module_name, names_text in rows:
        module = importlib.import_module(f"caravel.{module_name}")
        for name in re.findall(r"`(\w+)`", names_text):
            member = getattr(module, name)
            if inspect.isfunction(member) or inspect.isclass(member):
                assert member.__module__ == module.__name__
