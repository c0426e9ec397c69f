"""Hosts as anonymous network namespaces on a private bridge, and partitions between them."""

import contextlib
import ctypes
import functools
import os
import shutil
import subprocess

_CLONE_NEWNET = 0x40000000
_SUBNET = "198.18.0"  # Reserved for tests. The namespaces have no route to any other network.
CLIENT_HOST = f"{_SUBNET}.254"


@functools.cache
def can_create_network():
    if not all(map(shutil.which, ["ip", "nft", "unshare"])):
        return False
    command = ["unshare", "--net", "nft", "add", "table", "inet", "partition"]
    return subprocess.run(command, capture_output=True).returncode == 0


class Network:
    """While open, this thread and the threads and processes that it starts are on `CLIENT_HOST`."""

    def __enter__(self):
        self._namespaces = {"original": _open_namespace()}
        self._namespaces[CLIENT_HOST] = _create_namespace()
        _configure_interface("bridge0", CLIENT_HOST, "link add name bridge0 type bridge")
        return self

    def __exit__(self, *exception_info):
        self._select_namespace("original")
        for descriptor in self._namespaces.values():
            os.close(descriptor)

    def add_host(self):
        index = len(self._namespaces)
        host = f"{_SUBNET}.{index}"
        bridge_namespace = f"/proc/{os.getpid()}/fd/{self._namespaces[CLIENT_HOST]}"
        self._namespaces[host] = _create_namespace()
        with self.enter_host(host):
            command = f"link add name eth0 type veth peer name veth{index} netns {bridge_namespace}"
            _configure_interface("eth0", host, command)
        _run_script(["ip", "-batch", "-"], [f"link set veth{index} master bridge0 up"])
        return host

    @contextlib.contextmanager
    def enter_host(self, host):
        self._select_namespace(host)
        try:
            yield
        finally:
            self._select_namespace(CLIENT_HOST)

    @contextlib.contextmanager
    def partition_hosts(self, sources, destinations, is_one_way=False):
        """Drop all IP packets, TCP and UDP alike, on arrival: the sender sees no error."""
        directions = [(sources, destinations)] + ([] if is_one_way else [(destinations, sources)])
        with contextlib.ExitStack() as rules:
            for senders, receivers in directions:
                for receiver in receivers:
                    table = f"table inet partition_{os.urandom(4).hex()}"
                    rule = f"ip saddr {{ {', '.join(senders)} }} drop;"
                    chain = f"chain input {{ type filter hook input priority 0; {rule} }};"
                    self._run_nft(receiver, f"{table} {{ {chain} }}")
                    rules.callback(self._run_nft, receiver, f"delete {table}")
            yield

    def _run_nft(self, host, command):
        with self.enter_host(host):
            _run_script(["nft", "-f", "-"], [command])

    def _select_namespace(self, host):
        _call_libc("setns", self._namespaces[host], _CLONE_NEWNET)


def _call_libc(function_name, *arguments):
    if getattr(ctypes.CDLL(None, use_errno=True), function_name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{function_name}: {os.strerror(ctypes.get_errno())}")


def _open_namespace():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def _create_namespace():
    _call_libc("unshare", _CLONE_NEWNET)
    return _open_namespace()


def _configure_interface(name, host, creation_command):
    commands = [creation_command, f"address add {host}/24 dev {name}", f"link set {name} up"]
    _run_script(["ip", "-batch", "-"], [*commands, "link set lo up"])


def _run_script(command, lines):
    subprocess.run(command, input="\n".join(lines) + "\n", text=True, check=True)
