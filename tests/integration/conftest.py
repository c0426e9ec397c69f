"""Runs the `caravel` command for the tests of the operator's tools."""

import contextlib
import json
import subprocess
import sys

import pytest

import caravel
from caravel.cluster.provisioning import remove_cluster_directory
from caravel.transport.addresses import bind_socket, join_address
from tests.regressions.support._probes import MAX_ATTEMPT_COUNT, repeat_after_timeout
from tests.support import wait_until


class Shell:
    """Runs `caravel` commands in one working directory, and stops what they started."""

    def __init__(self, working_directory, resources):
        self.working_directory = working_directory
        self.directory = working_directory / ".caravel"
        self.cluster_file = self.directory / "cluster.toml"
        self._resources = resources

    def start(self, command, **options):
        arguments = [sys.executable, "-m", "caravel", *command.split()]
        process = subprocess.Popen(arguments, cwd=self.working_directory, text=True, **options)
        self._resources.enter_context(process)
        self._resources.callback(process.kill)
        return process

    def run(self, command, expected_exit_code=0):
        """Return the standard output, or the standard error of an expected failure."""
        process = self.start(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        output, error_output = process.communicate(timeout=200)
        assert process.returncode == expected_exit_code, error_output
        assert "Traceback" not in error_output
        return error_output if expected_exit_code else output

    def run_json(self, command):
        return json.loads(self.run(f"{command} --json"))

    def start_node(self, command):
        process = self.start(command, stdout=subprocess.PIPE)
        assert process.stdout.readline()
        return process

    def list_nodes(self):
        """A node whose probe timed out has no `pid`."""
        for _ in range(MAX_ATTEMPT_COUNT):
            nodes = self.run_json("nodes")
            if all(node["pid"] for node in nodes):
                break
        return {node["name"]: node for node in nodes}

    def list_replica_states(self):
        def run_probe():
            process = self.start("shard --json", stdout=subprocess.PIPE)
            return process.communicate(timeout=200)[0], process.returncode

        output, exit_code = repeat_after_timeout(run_probe)
        states = [row["state"] for row in json.loads(output)]
        assert exit_code == (0 if {*states} <= {"leader", "follower"} else 1)
        return states

    def wait_for_verified_replicas(self):
        wait_until(lambda: {*self.list_replica_states()} == {"leader", "follower"})

    def reserve_addresses(self, count):
        """Return comma-separated addresses, each on another loopback host."""
        sockets = [
            self._resources.enter_context(bind_socket(f"127.0.0.{index + 1}:0"))
            for index in range(count)
        ]
        return ",".join(join_address(*reserved.getsockname()) for reserved in sockets)


@pytest.fixture
def shell(tmp_path, monkeypatch):
    monkeypatch.delenv("CARAVEL_CLUSTER", raising=False)
    with contextlib.ExitStack() as resources:
        shell = Shell(tmp_path, resources)
        resources.callback(remove_cluster_directory, shell.directory)
        yield shell
        shell.run("down")


@pytest.fixture(params=["cluster", "sequential"])
def compute_outputs(request, client):
    if request.param == "sequential":
        return caravel.run_sequential
    return lambda outputs: client.submit(outputs).result(60)
