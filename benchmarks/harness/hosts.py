"""Hosts for an engine's nodes: loopback, or one network namespace each on a capped link.

Payloads times S on links of S x 10,000 Mbit/s load the network as full payloads load 10 GbE.
"""

import socket
import subprocess
import sys
from collections.abc import Sequence
from typing import NamedTuple

CLIENT_ADDRESS = "192.168.0.1"  # Of the bridge, whose own port has no cap.
MTU = 9000


class Host(NamedTuple):
    address: str
    namespace: str | None = None

    def start_module(
        self, module_name: str, *arguments: object, stdout: int = subprocess.DEVNULL
    ) -> subprocess.Popen:
        prefix = ["nsenter", f"--net=/run/netns/{self.namespace}"] if self.namespace else []
        command = [*prefix, sys.executable, "-m", module_name, *map(str, arguments)]
        return subprocess.Popen(command, stdout=stdout)


def require_isolated_network() -> None:
    interfaces = [name for _, name in socket.if_nameindex()]
    if interfaces != ["lo"]:
        sys.exit(f"found {interfaces=}; run this command through benchmarks/isolated")


def create_hosts(
    server_count: int, worker_count: int, link_mbit: int | None, slow_link_mbits: Sequence[int] = ()
) -> list[Host]:
    """Return the hosts of the replicas or the scheduler, followed by those of the workers.

    `slow_link_mbits` replaces `link_mbit` for the first workers.
    """
    if link_mbit is None:
        return [Host("127.0.0.1")] * (server_count + worker_count)
    require_isolated_network()
    script = f"""
        mount -t tmpfs none /run
        mount -t tmpfs none /dev/shm
        ip link add bridge0 address 02:00:00:00:00:01 mtu {MTU} type bridge
        ip address add {CLIENT_ADDRESS}/16 dev bridge0
        ip link set bridge0 up"""
    rates_mbit = {server_count + index: rate for index, rate in enumerate(slow_link_mbits)}
    hosts = []
    for index, role in enumerate(["server"] * server_count + ["worker"] * worker_count):
        address, name = f"192.168.{1 + index // 250}.{1 + index % 250}", f"{role}{index}"
        hosts.append(Host(address, name))
        rate_mbit = rates_mbit.get(index, link_mbit)
        queue_discipline = f"root tbf rate {rate_mbit}mbit burst 256k latency 5ms"
        script += f"""
            ip netns add {name}
            ip link add name {name} mtu {MTU} type veth peer name eth0 mtu {MTU} netns {name}
            ip link set {name} master bridge0 up
            tc qdisc add dev {name} {queue_discipline}
            ip -n {name} address add {address}/16 dev eth0
            ip -n {name} link set eth0 up
            ip -n {name} link set lo up
            tc -n {name} qdisc add dev eth0 {queue_discipline}"""
    subprocess.run(["sh", "-e"], input=script, text=True, check=True)
    return hosts
