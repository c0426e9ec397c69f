"""A new machine imports the packages that its first task probably needs."""

import contextlib
import subprocess
import sys

import psutil

import caravel
from tests.support import wait_until

SCRIPT_WITHOUT_NUMPY = """
import sys, caravel
node = caravel.task(lambda: "numpy" in sys.modules).bind()
print(caravel.connect(sys.argv[1]).submit(node).result(120))
"""


def has_descendant_with_numpy(pid):
    with contextlib.suppress(psutil.NoSuchProcess):
        processes = psutil.Process(pid).children(recursive=True)
        return any("/numpy/" in item.path for child in processes for item in child.memory_maps())
    return False


def test_worker_imports_numpy_before_its_first_task_but_only_for_clients_that_have_it():
    with caravel.LocalCluster(workers=0, shards=1) as cluster:
        arguments = "worker", "--slots=1", f"--cluster={cluster.cluster_file}"
        with subprocess.Popen([sys.executable, "-m", "caravel", *arguments]) as worker:
            try:
                wait_until(lambda: has_descendant_with_numpy(worker.pid))
                command = [sys.executable, "-c", SCRIPT_WITHOUT_NUMPY, cluster.cluster_file]
                assert subprocess.check_output(command, text=True) == "False\n"
            finally:
                worker.kill()
