# requires: root
# marks: slow
"""After a move, files from before `caravel shard add` cannot reach that shard (OPS13).

Adding a shard changes only the files of the operator and of the new machines. The move edits the
entries that each file has, so shard 0 announces the old addresses of shard 1 from then on.
`--control` also appends shard 1 to the files of shard 0's machines.
"""

import shutil
import sys

from _deployment import Cluster, read_config, write_config
from _store_machines import Machine, start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel


def main():
    with Cluster() as cluster:
        (machines,) = start_machines(cluster, [3])
        client_file = cluster.root / "client/cluster.toml"
        client_file.parent.mkdir()
        shutil.copy(cluster.cluster_file, client_file)
        cluster.start_worker(cluster_file=client_file)
        cluster.run_command("shard", "init", ",".join(cluster.allocate_addresses(3)))
        for index in range(3):
            machines.append(Machine(cluster, 1, index, is_founder=True))
            machines[-1].start_replica()
        cluster.wait_until_healthy()
        cluster.run_command("shard", "add", "--shard", 1)
        with caravel.connect(client_file) as client:
            while not (run := client.submit(caravel.task(abs).bind(-7))).id.startswith("01"):
                pass
            assert run.result(HANG_TIMEOUT_S) == 7

        cluster.stop_nodes()
        shards = [cluster.allocate_addresses(3) for _ in range(2)]
        for path in [cluster.cluster_file, client_file, *(item.cluster_file for item in machines)]:
            config = read_config(path)
            shard_count = 2 if IS_CONTROL and path != client_file else len(config["shards"])
            write_config(path, config | {"shards": shards[:shard_count], "address_version": 1})
        for machine in machines:
            machine.start_replica()
        cluster.wait_until_healthy()
        result = cluster.run_command("shard", "add", "--shard", 1, check=False)
        print(f"a repeated shard add exited with {result.returncode}: {result.stderr.strip()}")
        assert "delete" not in result.stderr
        with caravel.connect(client_file) as client:
            try:
                got = client.get_run(run.id, HANG_TIMEOUT_S).result(HANG_TIMEOUT_S)
            except caravel.CaravelError as error:
                got = repr(error)
    return report_outcome("7 from a completed run of shard 1", got, got == 7)


if __name__ == "__main__":
    sys.exit(main())
