# marks: slow
# case: --shard-1
# case: --shard-0
"""`caravel shard replace` publishes a shard that was never added, over the added one (P1, P4).

Two cluster files have initialized shard 1, and the first is added. The second operator then replaces
a replica of their own shard 1 before `caravel shard add`. Every client that learns shard 1 from the
store is sent to that empty shard, so confirmed runs "do not exist".
`--shard-0` replaces a replica of shard 0 instead, and reads with the file that the command wrote.
`--control` stops the second shard and leaves its replacement out.
"""

import shutil
import sys

from _deployment import Cluster, read_config
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel


def count_readable_runs(cluster_file, run_ids):
    readable_count = 0
    with caravel.connect(cluster_file) as client:
        for run_id in run_ids:
            try:
                readable_count += client.get_run(run_id, HANG_TIMEOUT_S).result(HANG_TIMEOUT_S) == 7
            except caravel.CaravelError as error:
                print(repr(error))
    return readable_count


def main():
    with Cluster() as cluster:
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.start_worker()
        user_file, second_file = cluster.root / "ada.toml", cluster.root / "second/cluster.toml"
        cluster.run_command("user", "issue", "ada", "--admin", "--output", user_file)
        second_file.parent.mkdir()
        shutil.copy(cluster.cluster_file, second_file)
        addresses = ",".join(cluster.allocate_addresses(3))
        cluster.run_command("shard", "init", addresses, cluster_file=second_file)
        for index in range(3):
            cluster.start_replica(1, index, second_file, f"store-second-{index}")
        cluster.wait_until_healthy(second_file)
        cluster.add_shard(cluster.allocate_addresses(3))

        run_ids = []
        with caravel.connect(cluster.cluster_file) as client:
            while len(run_ids) < 3:
                run = client.submit(caravel.task(abs).bind(-7))
                if run.result(HANG_TIMEOUT_S) == 7 and run.id.startswith("01"):
                    run_ids.append(run.id)
        assert count_readable_runs(user_file, run_ids) == 3

        shard_index = 0 if "--shard-0" in sys.argv else 1
        if IS_CONTROL:
            for index in range(3):
                cluster.stop_process(f"store-second-{index}")
        if shard_index == 0 or not IS_CONTROL:
            cluster.stop_process("store-second-2" if shard_index else "store-0-2")
            options = ["--shard", shard_index, "--replica", 2, *cluster.allocate_addresses(1)]
            result = cluster.run_command(
                "shard", "replace", *options, cluster_file=second_file, check=False
            )
            print(f"shard replace exited with {result.returncode}: {result.stderr.strip()}")
            if shard_index == 0 and not result.returncode:
                user_file = second_file
        for path in (cluster.cluster_file, second_file):
            config = read_config(path)
            print(path.parent.name, config["shards"][1], config.get("unadded_shards"))
        got = count_readable_runs(user_file, run_ids)
        print("with the first operator's file:", count_readable_runs(cluster.cluster_file, run_ids))
    return report_outcome("3 readable runs of shard 1", got, got == 3)


if __name__ == "__main__":
    sys.exit(main())
