# requires: root unshare
# marks: slow
"""A move is ignored after `caravel shard replace` has overwritten a raised `address_version`.

Two machines of the shard resume at new addresses, with a raised version in the machines' files
("A stalled shard"). The operator's file still works. A later replacement saves that file's version
0, and the docs say to copy it to the machines. The documented move then leaves no leader (OPS13).

--control: the operator's file gets the raised version too.
"""

import sys

from _deployment import Cluster, read_config, write_config
from _store_machines import replace_machine, start_machines
from _support import IS_CONTROL, report_outcome


def move_shard(machines, cluster_files, addresses):
    for machine in machines:
        machine.stop_replica()
    version = 1 + max(read_config(path).get("address_version", 0) for path in cluster_files)
    for path in cluster_files:
        write_config(path, read_config(path) | {"shards": [addresses], "address_version": version})
    for machine in machines:
        machine.start_replica()


def main():
    with Cluster() as cluster:
        (machines,) = start_machines(cluster, [3])
        paths = [machine.cluster_file for machine in machines] + IS_CONTROL * [cluster.cluster_file]
        move_shard(machines, paths, [machines[0].address, *cluster.allocate_addresses(2)])
        cluster.wait_until_healthy()
        replace_machine(cluster, machines, 1)
        cluster.wait_until_healthy()
        paths = [cluster.cluster_file, *(machine.cluster_file for machine in machines)]
        move_shard(machines, paths, cluster.allocate_addresses(3))
        try:
            cluster.wait_until_healthy()
        except TimeoutError:
            return report_outcome("a healthy shard", "no leader", False)
    return report_outcome("a healthy shard", "a healthy shard", True)


if __name__ == "__main__":
    sys.exit(main())
