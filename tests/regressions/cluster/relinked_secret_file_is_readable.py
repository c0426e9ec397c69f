# case: key
# case: cluster-file
# requires: weed
# marks: slow
"""After a symbolic link to a secret file gets a new target, an ordinary user's task reads the secret.

Secret managers (Kubernetes volumes, sops-nix, agenix) and `ln -sfn` rotate a file in this way. `key`
rotates the S3 key file, and `cluster-file` distributes a new cluster.toml to a worker machine. Only
the target at the worker's start is hidden and checked. With --control, that target is replaced.
"""

import os
import shutil
import sys
from pathlib import Path

from _bucket import serve_bucket
from _deployment import Cluster, read_config, write_config
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel


@caravel.task(retries=0)
def is_secret_readable(path):
    try:
        return "secret" in Path(path).read_text()
    except OSError:
        return False


def publish_version(source, link, version):
    target = link.parent / f"version-{version}" / link.name
    target.parent.mkdir(parents=True)
    shutil.copy(source, target)
    if IS_CONTROL and link.exists():
        target.replace(link.resolve())
    else:
        (new_link := link.with_suffix(".new")).symlink_to(target)
        new_link.replace(link)


def main():
    with Cluster() as cluster, serve_bucket(cluster) as storage_file:
        os.environ["TMPDIR"] = str(cluster.root)
        storage = read_config(storage_file)
        key_link = cluster.root / "secrets" / "s3.toml"
        publish_version(storage["credentials_file"], key_link, 1)
        write_config(storage_file, storage | {"credentials_file": str(key_link)})
        cluster.initialize_cluster(
            [cluster.allocate_addresses(3)], "--object-storage", storage_file
        )
        file_link = cluster.root / "worker-machine" / "cluster.toml"
        publish_version(cluster.cluster_file, file_link, 1)
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.start_worker(cluster_file=file_link)
        source, link = storage["credentials_file"], key_link
        if "cluster-file" in sys.argv:
            source, link = cluster.cluster_file, file_link
        cluster.run_command("user", "issue", "bob", "--output", cluster.root / "bob.toml")
        with caravel.connect(cluster.root / "bob.toml") as bob:
            assert not bob.submit(is_secret_readable.bind(link)).result(timeout=HANG_TIMEOUT_S)
        publish_version(source, link, 2)
        with caravel.connect(cluster.root / "bob.toml") as bob:
            try:
                is_readable = bob.submit(is_secret_readable.bind(link)).result(
                    timeout=HANG_TIMEOUT_S
                )
                got = f"the task read {link.name}" if is_readable else "hidden"
            except caravel.RunFailedError as error:
                assert "PermissionDeniedError" in str(error), error
                is_readable, got = False, "refused"
    return report_outcome("the file is hidden, or the task is refused", got, not is_readable)


if __name__ == "__main__":
    sys.exit(main())
