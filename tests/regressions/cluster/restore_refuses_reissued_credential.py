# known-issue: N657
# marks: slow
"""A file that was issued after a backup should work once that backup is restored.

Such a file is refused as revoked if its user name was ever revoked before the backup, although the
user has had a valid credential since, and no revocation followed the backup.

--control: the first credential is revoked by its ID, not by the user name.
"""

import json
import shutil
import subprocess
import sys
from pathlib import Path

from _deployment import Cluster
from _support import IS_CONTROL, report_outcome


def restart_nodes(cluster, source, destination):
    cluster.stop_nodes()
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", source, destination], check=True)
    for marker in Path("/dev/shm").glob(f"caravel-{min(cluster.cluster_ids)}-*.marker"):
        marker.unlink()  # A reboot, without which 0.4.0 cannot restore a backup.
    cluster.start_replicas()
    cluster.wait_until_healthy()


def issue_file(cluster, file_name):
    result = cluster.run_command("user", "issue", "ada", "--output", file_name, "--json")
    return json.loads(result.stdout)["credential_id"]


def main():
    with Cluster() as cluster:
        backup_directory = cluster.root / "backup"
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        credential_id = issue_file(cluster, "lost.toml")
        cluster.run_command("user", "revoke", credential_id if IS_CONTROL else "ada")
        issue_file(cluster, "laptop.toml")
        restart_nodes(cluster, cluster.directory, backup_directory)
        issue_file(cluster, "daily-job.toml")
        user_file = cluster.root / "daily-job.toml"
        cluster.run_command("runs", cluster_file=user_file)
        restart_nodes(cluster, backup_directory, cluster.directory)
        result = cluster.run_command("runs", cluster_file=user_file, check=False)
    got = result.stderr.strip() or "that"
    return report_outcome("the later file works", got, result.returncode == 0)


if __name__ == "__main__":
    sys.exit(main())
