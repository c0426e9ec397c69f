# requires: root
# requires: root
"""Under Landlock, nodes no longer start if the cluster directory is a bind mount whose source has
an ancestor that their account can traverse but not list (mode 0711).

The nodes run as uid 1000 of a user namespace that allows no further one, as in Docker or on Ubuntu.
With --control the ancestor has mode 0755.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from _support import IS_CONTROL, exit_with_verdict

import caravel
from caravel.cluster.provisioning import remove_cluster_directory

MEMORY_LIMIT = 256 << 20
SETUP_SCRIPT = """
mount --bind "$1/disk/caravel" "$1/lib/caravel"
exec unshare --user --map-user=1000 --map-group=1000 --keep-caps sh -c '
    echo 0 > /proc/sys/user/max_user_namespaces
    exec setpriv --inh-caps=-all --ambient-caps=-all "$@"' sh "$2" "$3" --in-namespace "$1"
"""


def run_cluster(root):
    directory = root / "lib" / "caravel"
    try:
        with (
            caravel.LocalCluster(1, 1, directory=directory, memory_limit=MEMORY_LIMIT) as cluster,
            cluster.connect() as client,
        ):
            got = client.submit(caravel.task(abs).bind(-1)).result(60)
    except caravel.CaravelError as error:
        got = f"{type(error).__name__}: {error}"
    exit_with_verdict("abs(-1) gives 1", got, got == 1)


def main():
    if "--in-namespace" in sys.argv:
        run_cluster(Path(sys.argv[-1]))
    with tempfile.TemporaryDirectory(prefix="find-") as name:
        for path in ("disk/caravel", "lib/caravel", "tmp"):
            Path(name, path).mkdir(parents=True)
        os.chown(f"{name}/disk", 4242, 4242)
        os.chmod(f"{name}/disk", 0o755 if IS_CONTROL else 0o711)
        command = ["unshare", "--mount", "sh", "-ec", SETUP_SCRIPT, "sh", name]
        variables = {**os.environ, "TMPDIR": f"{name}/tmp", "CARAVEL_TASK_ISOLATION": "required"}
        exit_code = subprocess.run([*command, sys.executable, __file__], env=variables).returncode
        remove_cluster_directory(Path(name, "disk", "caravel"))
    sys.exit(exit_code)


if __name__ == "__main__":
    main()
