# marks: slow
"""After a restore, a credential from after the backup works, but cannot be listed or revoked.

--control: the credentials are issued, and one is revoked, before the backup.
"""

import json
import shutil
import subprocess
import sys

from _deployment import Cluster
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

PIPELINE = "import caravel\ndef build_graph(): return caravel.task(abs).bind(-7)\n"


def restart_nodes(cluster, source, destination):
    cluster.stop_nodes()
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", source, destination], check=True)
    cluster.start_replicas()
    cluster.wait_until_healthy()


def change_users(cluster):
    cluster.run_command("user", "issue", "eve", "--admin", "--output", "eve.toml")
    cluster.run_command("user", "revoke", "bob")
    result = cluster.run_command("user", "issue", "ada", "--output", "ada.toml", "--json")
    return json.loads(result.stdout)["credential_id"]


def can_execute_task(cluster, name):
    arguments = ["submit", "pipeline.py:build_graph", "--wait", f"--timeout={HANG_TIMEOUT_S}"]
    cluster_file = cluster.root / f"{name}.toml"
    return not cluster.run_command(*arguments, cluster_file=cluster_file, check=False).returncode


def main():
    with Cluster() as cluster:
        (cluster.root / "pipeline.py").write_text(PIPELINE)
        backup_directory = cluster.root / "backup"
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.run_command("user", "issue", "bob", "--output", "bob.toml")
        if IS_CONTROL:
            credential_id = change_users(cluster)
        restart_nodes(cluster, cluster.directory, backup_directory)
        if not IS_CONTROL:
            credential_id = change_users(cluster)
        restart_nodes(cluster, backup_directory, cluster.directory)
        cluster.start_worker()
        print(cluster.run_command("user").stdout)
        for name_or_id in ("eve", credential_id):
            result = cluster.run_command("user", "revoke", name_or_id, check=False)
            print(result.stdout, result.stderr)
        got = [name for name in ("eve", "ada") if can_execute_task(cluster, name)]
    return report_outcome("no revoked user executes a task", got, not got)


if __name__ == "__main__":
    sys.exit(main())
