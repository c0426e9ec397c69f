"""Hosts for an engine's nodes: loopback, or one network namespace each on a capped link.

Payloads times S on links of S x 10,000 Mbit/s load the network as full payloads load 10 GbE.
"""

import argparse
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Sequence
from typing import NamedTuple

from benchmarks.harness.cpu_throttle import throttle_process_tree

CLIENT_ADDRESS = "192.168.0.1"  # Of the bridge, whose own port has no cap.
MTU = 9000
TOKEN_BUCKET = "root tbf burst 256k latency 5ms"


class SlowWorker(NamedTuple):
    uplink_mbit: int | None = None
    downlink_mbit: int | None = None
    cpu_slowdown: float = 1.0


def list_slow_workers(options: argparse.Namespace) -> list[SlowWorker]:
    return [
        *(SlowWorker(rate_mbit, rate_mbit) for rate_mbit in options.slow_link_mbit),
        *(SlowWorker(uplink_mbit=rate_mbit) for rate_mbit in options.slow_uplink_mbit),
        *(SlowWorker(cpu_slowdown=slowdown) for slowdown in options.slow_cpu),
    ]


class Host(NamedTuple):
    address: str
    namespace: str | None = None
    cpu_slowdown: float = 1.0

    def start_module(
        self, module_name: str, *arguments: object, stdout: int = subprocess.DEVNULL
    ) -> subprocess.Popen:
        prefix = ["nsenter", f"--net=/run/netns/{self.namespace}"] if self.namespace else []
        command = [*prefix, sys.executable, "-m", module_name, *map(str, arguments)]
        process = subprocess.Popen(command, stdout=stdout)
        if self.cpu_slowdown > 1:
            throttle_arguments = process, self.cpu_slowdown
            threading.Thread(
                target=throttle_process_tree, args=throttle_arguments, daemon=True
            ).start()
        return process


def require_isolated_network() -> None:
    interfaces = [name for _, name in socket.if_nameindex()]
    # A network namespace alone is not enough: `create_hosts` mounts over /run and /dev/shm.
    if interfaces != ["lo"] or "BENCHMARKS_ISOLATED" not in os.environ:
        sys.exit(f"run this command through benchmarks/isolated; found {interfaces=}")


def get_address(host_index: int) -> str:
    return f"192.168.{1 + host_index // 250}.{1 + host_index % 250}"


def create_hosts(
    server_count: int,
    worker_count: int,
    link_mbit: int | None,
    slow_workers: Sequence[SlowWorker] = (),
) -> list[Host]:
    """Return the hosts of the replicas or the scheduler, followed by those of the workers.

    `slow_workers` describes the first workers.
    """
    if link_mbit is None:
        if slow_workers:
            sys.exit("slow workers need --link-mbit")
        return [Host("127.0.0.1")] * (server_count + worker_count)
    require_isolated_network()
    script = f"""
        mount -t tmpfs none /run
        mount -t tmpfs none /dev/shm
        ip link add bridge0 address 02:00:00:00:00:01 mtu {MTU} type bridge
        ip address add {CLIENT_ADDRESS}/16 dev bridge0
        ip link set bridge0 up"""
    slow_workers_by_index = dict(enumerate(slow_workers, server_count))
    hosts = []
    for index, role in enumerate(["server"] * server_count + ["worker"] * worker_count):
        address, name = get_address(index), f"{role}{index}"
        uplink_mbit, downlink_mbit, cpu_slowdown = slow_workers_by_index.get(index, SlowWorker())
        hosts.append(Host(address, name, cpu_slowdown))
        script += f"""
            ip netns add {name}
            ip link add name {name} mtu {MTU} type veth peer name eth0 mtu {MTU} netns {name}
            ip link set {name} master bridge0 up
            tc qdisc add dev {name} {TOKEN_BUCKET} rate {downlink_mbit or link_mbit}mbit
            ip -n {name} address add {address}/16 dev eth0
            ip -n {name} link set eth0 up
            ip -n {name} link set lo up
            tc -n {name} qdisc add dev eth0 {TOKEN_BUCKET} rate {uplink_mbit or link_mbit}mbit"""
    subprocess.run(["sh", "-e"], input=script, text=True, check=True)
    return hosts
