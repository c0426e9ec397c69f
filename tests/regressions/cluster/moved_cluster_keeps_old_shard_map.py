# marks: slow
"""After the documented move, shard 0 still publishes the old addresses of shard 1 (OPS13).

The second shard was added with `caravel shard add`, which logs its addresses in shard 0.
With --control, `caravel init` creates both shards, so no log has another shard's addresses.
"""

import sys

from _deployment import Cluster, read_config, write_config
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel


@caravel.task
def create_bytes(size):
    return bytes(size)


@caravel.task
def measure_size(data):
    return len(data)


def main():
    with Cluster() as cluster:
        old_shards = [cluster.allocate_addresses(3) for _ in range(2)]
        cluster.initialize_cluster(old_shards if IS_CONTROL else old_shards[:1])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        if not IS_CONTROL:
            cluster.add_shard(old_shards[1])
        cluster.start_worker()
        with caravel.connect(cluster.cluster_file) as client:
            runs = [client.submit(create_bytes.bind(100_000)) for _ in range(20)]
            for run in runs:
                run.result(HANG_TIMEOUT_S)
        run_id = next(run.id for run in runs if run.id.startswith("01"))
        cluster.stop_nodes()

        config = read_config(cluster.cluster_file)
        config["shards"] = new_shards = [cluster.allocate_addresses(3) for _ in range(2)]
        config["address_version"] = 1
        write_config(cluster.cluster_file, config)
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.start_worker()

        problems = []
        user_file = cluster.root / "ada.toml"
        cluster.run_command("user", "issue", "ada", "--admin", "--output", user_file)
        if read_config(user_file)["shards"] != new_shards:
            problems.append("`user issue` wrote old addresses")
        result = cluster.run_command(
            "result",
            run_id,
            "--timeout",
            HANG_TIMEOUT_S,
            "-o",
            "out.pickle",
            cluster_file=user_file,
            check=False,
        )
        if result.returncode:
            print(result.stderr.strip())
            problems.append("the new user file cannot read a run of shard 1")
        with caravel.connect(cluster.cluster_file) as client:
            try:
                graph = measure_size.bind(client.get_run(run_id).get_output())
                assert (
                    client.submit(
                        graph, idempotency_key="shard-local:key", timeout=HANG_TIMEOUT_S
                    ).result(HANG_TIMEOUT_S)
                    == 100_000
                )
            except caravel.CaravelError as error:
                print(repr(error))
                problems.append(f"get_output across shards raised {type(error).__name__}")
        result = cluster.run_command("user", "revoke", "ada", check=False)
        if result.returncode:
            print(result.stderr.strip())
            problems.append("`user revoke` failed")
        cluster.run_command("shard", "init", ",".join(cluster.allocate_addresses(3)))
        if read_config(cluster.cluster_file)["shards"][:2] != new_shards:
            problems.append("`shard init` wrote old addresses to cluster.toml")
    return report_outcome("no problem", problems or "no problem", not problems)


if __name__ == "__main__":
    sys.exit(main())
