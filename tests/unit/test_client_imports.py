"""Which modules a command and the client import."""

import subprocess
import sys

import pytest


def list_imported_modules(statement):
    script = f"import sys, caravel; {statement}; print(*sys.modules)"
    return subprocess.check_output([sys.executable, "-c", script], text=True).split()


@pytest.mark.parametrize("name", ["run_reports", "run_commands", "service_commands"])
def test_command_module_imports_no_serializer_and_no_node(name):
    names = list_imported_modules(f"import caravel.cli.main, caravel.cli.{name}")
    prefixes = "caravel.serialization", "caravel.graph", "caravel.raft", "caravel.worker", "rich"
    assert [name for name in names if name.startswith(prefixes)] == []


@pytest.mark.parametrize("name", ["connect", "connect_async", "LocalCluster"])
def test_first_use_of_a_client_starts_the_observation_of_the_context(name):
    names = list_imported_modules(f"caravel.{name}")
    assert "caravel.serialization.context.capture" in names
    assert "caravel.store.replica" not in names
