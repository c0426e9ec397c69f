"""A store in this network namespace, and a remote machine behind a veth pair. Needs root."""

import contextlib
import json
import subprocess
import sys
import tempfile
from pathlib import Path

from _namespaces import enter_network_namespace
from _support import wait_until

STORE_HOST, REMOTE_HOST = "10.201.0.1", "10.201.0.2"
STORE_PORTS = [7400, 7401, 7402]  # The network namespace is private.


def run_command(*command, **options):
    command = list(map(str, command))
    return subprocess.run(command, check=True, capture_output=True, text=True, **options).stdout


class Machines:
    def __init__(self, directory, resources):
        self.directory, self._resources = directory, resources
        self.cluster_file = directory / "cluster" / "cluster.toml"
        command = ["unshare", "--net", "sh", "-c", "echo && exec sleep infinity"]
        holder = self._start_process(command, stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.remote_prefix = ["nsenter", "-t", str(holder.pid), "-n"]
        run_command(
            *["ip", "link", "add", "veth0", "type", "veth", "peer", "name", "eth0", "netns"],
            holder.pid,
        )
        setup = "link set {0} up\naddress add {1}/24 dev {0}\nlink set lo up\n"
        run_command("ip", "-batch", "-", input=setup.format("veth0", STORE_HOST))
        setup = setup.format("eth0", REMOTE_HOST)
        run_command(*self.remote_prefix, "ip", "-batch", "-", input=setup)
        addresses = ",".join(f"{STORE_HOST}:{port}" for port in STORE_PORTS)
        run_command(*self.build_command("init", "--shard", addresses))
        for index in range(len(STORE_PORTS)):
            self._start_process(self.build_command("store", "--shard", 0, "--replica", index))
        self.list_follower_ports()

    def build_command(self, *arguments):
        arguments = [*arguments, "--cluster", self.cluster_file]
        return [sys.executable, "-m", "caravel", *map(str, arguments)]

    def list_follower_ports(self):
        """Wait for an answer in which the shard is healthy."""

        def probe_replicas():
            process = subprocess.run(self.build_command("shard", "--json"), capture_output=True)
            return not process.returncode and json.loads(process.stdout)

        pairs = zip(STORE_PORTS, wait_until(probe_replicas), strict=True)
        return [port for port, row in pairs if row["state"] != "leader"]

    def start_worker(self, name, is_remote=False, slots=2):
        options = ["--name", name, "--slots", slots, "--memory-limit", "256MiB"]
        prefix = self.remote_prefix if is_remote else []
        process = self._start_process([*prefix, *self.build_command("worker", *options)])
        command = self.build_command("nodes")
        wait_until(lambda: name in subprocess.run(command, capture_output=True, text=True).stdout)
        return process

    def limit_link_rate(self, rate):
        """Limit both directions of the remote machine's link, with a queue of 100 ms."""
        options = ["root", "tbf", "rate", rate, "burst", "32kb", "latency", "100ms"]
        run_command("tc", "qdisc", "replace", "dev", "veth0", *options)
        run_command(*self.remote_prefix, "tc", "qdisc", "replace", "dev", "eth0", *options)

    def _start_process(self, command, stdout=subprocess.DEVNULL):
        process = subprocess.Popen(command, stdout=stdout, stderr=subprocess.DEVNULL)
        self._resources.callback(process.wait)
        self._resources.callback(process.kill)  # Its nodes exit with it.
        return process


@contextlib.contextmanager
def start_machines():
    enter_network_namespace()
    with contextlib.ExitStack() as resources:
        directory = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        yield Machines(Path(resources.enter_context(directory)), resources)
