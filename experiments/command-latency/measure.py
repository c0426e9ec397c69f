"""Times commands, the client's import and a cluster's start for the `caravel` on PYTHONPATH."""

import json
import statistics
import subprocess
import sys
import time

import caravel


def time_python(*arguments):
    durations = []
    for _ in range(3):
        start_time = time.perf_counter()
        subprocess.run([sys.executable, *arguments], check=True, stdout=subprocess.DEVNULL)
        durations.append(time.perf_counter() - start_time)
    return statistics.median(durations)


task, start_time = caravel.task(abs), time.perf_counter()
with caravel.LocalCluster(4, 8) as cluster:
    durations = {"start": time.perf_counter() - start_time}
    client, path = cluster.connect(), str(cluster.cluster_file)
    assert client.submit(task.bind(-1)).result() == 1
    durations["start and first run"] = time.perf_counter() - start_time
    run = client.submit([task.bind(index) for index in range(5000)])
    assert run.wait() == "completed"
    for name in ("status", "result"):
        durations[name] = time_python("-m", "caravel", name, run.id, "--cluster", path)
    durations["import"] = time_python("-c", "import caravel; caravel.task; caravel.connect")
    submission = f"caravel.connect({path!r}).submit(caravel.task(abs).bind(1)).result()"
    durations["script"] = time_python("-c", f"import caravel; {submission}")
    durations["dependencies"] = time_python("-c", "import asyncio, cloudpickle, msgspec, uvloop")
print(json.dumps({name: round(1000 * duration) for name, duration in durations.items()}))
