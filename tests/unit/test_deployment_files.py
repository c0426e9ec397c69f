"""The alert rules and the systemd units of deploy/."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT_DIRECTORY = Path(__file__).parents[2]
DEPLOY_DIRECTORY = ROOT_DIRECTORY / "deploy"


def run_tool(name, *arguments):
    if shutil.which(name) is None:
        pytest.skip(f"{name} is not on PATH")
    process = subprocess.run([name, *arguments], capture_output=True, text=True)
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout + process.stderr


def test_alert_rules_fire_as_their_tests_expect():
    run_tool("promtool", "test", "rules", DEPLOY_DIRECTORY / "alerts_test.yml")


def test_each_alert_has_a_test_and_uses_existing_metrics():
    rules_text = (DEPLOY_DIRECTORY / "alerts.yml").read_text()
    tests_text = (DEPLOY_DIRECTORY / "alerts_test.yml").read_text()
    alert_names = set(re.findall(r"- alert: (\w+)", rules_text))
    assert alert_names == set(re.findall(r"alertname: (\w+)\n +exp_alerts", tests_text))
    source = "".join(path.read_text() for path in (ROOT_DIRECTORY / "src").rglob("*.py"))
    metric_names = set(re.findall(r"caravel_(\w+)", rules_text))
    assert [name for name in metric_names if f'"{name}"' not in source] == []


def test_systemd_accepts_the_units(tmp_path):
    for path in DEPLOY_DIRECTORY.glob("*.service"):
        text = path.read_text().replace("/opt/caravel/bin/caravel", sys.executable)
        (tmp_path / path.name.replace("@", "@instance")).write_text(text)
    # An unknown setting is only a warning, which names its file.
    assert str(tmp_path) not in run_tool("systemd-analyze", "verify", *tmp_path.iterdir())
