"""An admin who revokes their own credential leaves it valid on every shard but shard 0 (SEC6).

`caravel user` lists it as revoked. A holder of the file still reads private runs on shard 1.

--control: the operator revokes the credential with the nodes' file.
"""

import sys

from _deployment import Cluster
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel


def main():
    with Cluster() as cluster:
        cluster.initialize_cluster([cluster.allocate_addresses(1) for _ in range(2)])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.start_worker()
        admin_file = cluster.root / "ada.toml"
        cluster.run_command("user", "issue", "ada", "--admin", "--output", admin_file)
        with caravel.connect(cluster.cluster_file) as client:
            runs = (client.submit(caravel.task(str).bind("private")) for _ in range(100))
            run = next(run for run in runs if run.id.startswith("01"))  # It is on shard 1.
            run.wait(HANG_TIMEOUT_S)
        revoking_file = cluster.cluster_file if IS_CONTROL else admin_file
        result = cluster.run_command(
            "user", "revoke", "ada", cluster_file=revoking_file, check=False
        )
        print(f"exit_code={result.returncode}", result.stderr, cluster.run_command("user").stdout)
        result = cluster.run_command("result", run.id, cluster_file=admin_file, check=False)
    got = (result.stdout or result.stderr).strip()
    return report_outcome("the file cannot read another user's run", got, result.returncode != 0)


if __name__ == "__main__":
    sys.exit(main())
