# case: commands
# case: move
# marks: slow
"""A cluster that was created on loopback, and so without TLS, gets replicas at other addresses.

Each command must refuse until the operator has turned on encryption as docs/security.md describes.
In the case `move`, the operator edits the addresses of a stopped cluster instead.
The host `127.1` stands for another machine: it is this one, but Caravel takes it as a name.
"""

import shutil
import sys

from _deployment import Cluster, read_config, write_config
from _support import HANG_TIMEOUT_S, report_outcome, wait_until

import caravel


def enable_encryption(cluster, addresses):
    directory = cluster.root / "certificates"
    cluster.run_command("init", "--tls", "--shard", ",".join(addresses), "--directory", directory)
    shutil.copy(directory / "node.pem", cluster.directory)
    config, source = read_config(cluster.cluster_file), read_config(directory / "cluster.toml")
    for name in "ca_certificate", "certificate_file":
        config["credentials"][name] = source["credentials"][name]
    write_config(cluster.cluster_file, config)


def check_move(cluster, addresses):
    cluster.stop_nodes()
    shards = [[address.replace("127.0.0.1", "127.1") for address in addresses]]
    config = read_config(cluster.cluster_file) | {"shards": shards, "address_version": 1}
    write_config(cluster.cluster_file, config)
    cluster.start_replicas()
    processes = list(cluster.processes.values())

    def have_replicas_exited():
        return all(process.poll() is not None for process in processes)

    wait_until(
        lambda: have_replicas_exited() or cluster.is_healthy(), description="a start or a refusal"
    )
    if not have_replicas_exited():
        return report_outcome("a refusal", "the replicas serve without TLS", False)
    output = cluster.read_output("store-0-0")
    enable_encryption(cluster, addresses)
    cluster.start_replicas()
    cluster.wait_until_healthy()
    return report_outcome("a refusal", repr(output), "turn on encryption" in output)


def main():
    with Cluster() as cluster:
        cluster.initialize_cluster([addresses := cluster.allocate_addresses(3)])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        if "move" in sys.argv:
            return check_move(cluster, addresses)
        cluster.stop_process("store-0-2")
        new_addresses = [x.replace("127.0.0.1", "127.1") for x in cluster.allocate_addresses(3)]
        commands = [
            ("shard", "grow", "--shard", 0, ",".join(new_addresses[:2])),
            ("shard", "replace", "--shard", 0, "--replica", 2, new_addresses[0]),
            ("shard", "init", ",".join(new_addresses)),
        ]
        results = [cluster.run_command(*command, check=False) for command in commands]
        refusals = [bool(item.returncode) and "no TLS" in item.stderr for item in results]
        if all(refusals):
            cluster.stop_nodes()
            enable_encryption(cluster, addresses)
            cluster.start_replicas()
            cluster.wait_until_healthy()
            cluster.start_worker()
            cluster.run_command("user", "issue", "ada", "--output", cluster.root / "ada.toml")
            assert "ca_certificate" in read_config(cluster.root / "ada.toml")["credentials"]
            with caravel.connect(cluster.root / "ada.toml") as client:
                assert client.submit(caravel.task(abs).bind(-1)).result(timeout=HANG_TIMEOUT_S) == 1
            cluster.run_command(*commands[-1])
    return report_outcome("three refusals", refusals, all(refusals))


if __name__ == "__main__":
    sys.exit(main())
