"""Run `benchmarks.saving` with workers that are stopped for 50 ms of every 60, as if overloaded.

PYTHONPATH=. benchmarks/isolated python experiments/saving-outputs/with_late_workers.py OPTIONS
"""

import contextlib
import threading
import time

import psutil

from benchmarks import saving

start_cluster = saving.start_cluster


def pause_repeatedly(process):
    with contextlib.suppress(psutil.Error):
        while True:
            process.suspend()
            time.sleep(0.05)
            process.resume()
            time.sleep(0.01)


def start_cluster_with_pauses(options):
    cluster = start_cluster(options)
    for process_id, role in cluster.list_process_roles().items():
        if role == "worker":
            process = psutil.Process(process_id)
            threading.Thread(target=pause_repeatedly, args=[process], daemon=True).start()
            time.sleep(0.017)
    return cluster


saving.start_cluster = start_cluster_with_pauses
saving.main()
