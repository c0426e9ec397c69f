"""A schedule and an HTTP client under kills and leader changes, on a fleet that starts at zero.

Every scheduled time and every event must have exactly one completed run, with the right map.
Usage: python experiments/autoscaling/check_automated_jobs.py SEED
"""

import collections
import concurrent.futures
import contextlib
import io
import random
import subprocess
import sys
import threading
import time

import httpx
import numpy
import psutil

import caravel
from caravel.cluster.polling import poll_until

PERIOD_S = 3
LOAD_DURATION_S = 60
EVENT_INTERVAL_S = 0.5
PORTS = 8643, 8644
generator = random.Random(int(sys.argv[1]))


@caravel.task
def compute_ndvi(seed, index):
    time.sleep(0.2)
    red, infrared = numpy.random.default_rng([seed, index]).random((2, 200, 200))
    return (infrared - red) / (infrared + red)


def build_map(seed):
    return caravel.task(numpy.hstack).bind([compute_ndvi.bind(seed, index) for index in range(8)])


def build_scheduled_map(scheduled_time):
    return build_map(int(scheduled_time.timestamp()))


def compute_expected_map(seed):
    bands = [numpy.random.default_rng([seed, index]).random((2, 200, 200)) for index in range(8)]
    return numpy.hstack([(infrared - red) / (infrared + red) for red, infrared in bands])


def list_workers():
    """The namespace of this check has no other cluster, but the machine may."""
    workers = []
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if "worker" in process.cmdline() and str(cluster.cluster_file) == process.environ().get(
                "CARAVEL_CLUSTER"
            ):
                workers.append(process)
    return workers


def start_command(*arguments, **options):
    command = [sys.executable, "-m", "caravel", *map(str, arguments)]
    process = subprocess.Popen(command, **options)
    resources.callback(process.kill)
    return process


def start_service(name):
    if name in PORTS:
        return start_command("serve", "--port", name, "--cluster", user_file)
    worker_command = f"exec {sys.executable} -m caravel worker --slots 2 --memory-limit 256MiB"
    arguments = "--max-workers", 4, "--scale-down-delay", 8, "--start-timeout", 15
    arguments += "--start-command", worker_command, "--cluster", cluster.cluster_file
    return start_command("autoscale", *arguments)


def send_request(method, path, headers, **options):
    while True:
        url = f"http://127.0.0.1:{random.choice(PORTS)}{path}"
        try:
            response = http_client.request(method, url, headers=headers, **options)
        except httpx.TransportError:
            counts["lost connection"] += 1
        else:
            counts[response.status_code] += 1
            if response.status_code not in (202, 429, 503):
                return response.raise_for_status()
        time.sleep(0.2)


def deliver_event(seed):
    """Deliver it twice, as a queue may, and return the run IDs."""
    headers, body = {"Idempotency-Key": f"tile-{seed}"}, {"arguments": {"seed": seed}}
    run_ids = [
        send_request("POST", "/v1/pipelines/event/runs", headers, json=body).json()["id"]
        for _ in range(2)
    ]
    path = f"/v1/runs/{run_ids[0]}/result?wait=20"
    data = send_request("GET", path, {"Accept": "application/x-npy"}).content
    assert numpy.array_equal(numpy.load(io.BytesIO(data)), compute_expected_map(seed))
    return run_ids


def inject_faults():
    kinds = ["worker", "leader", "server", "worker", "autoscaler"] * 3
    generator.shuffle(kinds)
    for kind in kinds:
        time.sleep(3)
        if kind == "worker" and (workers := list_workers()):
            generator.choice(workers).kill()
        elif kind == "leader":
            leaders = [node for node in cluster.list_nodes() if node.is_leader and node.shard == 0]
            if not leaders:
                continue
            psutil.Process(leaders[0].pid).kill()
            time.sleep(1.5)
            cluster.restart_node(leaders[0].name)
        elif kind != "worker":
            name = generator.choice(PORTS if kind == "server" else ["first", "second"])
            services[name].kill()
            services[name].wait()
            services[name] = start_service(name)
        counts[f"killed {kind}"] += 1


def count_workers():
    worker_counts.append(sum(pool.worker_count for pool in client.list_pools()))
    return worker_counts[-1]


with contextlib.ExitStack() as resources:
    counts, worker_counts = collections.Counter(), []
    cluster = resources.enter_context(caravel.LocalCluster(workers=0, slots=2, shards=2))
    resources.callback(lambda: [process.kill() for process in list_workers()])
    user_file = cluster.directory / "ingest.toml"
    arguments = "--output", user_file, "--cluster", cluster.cluster_file
    start_command("user", "issue", "ingest", *arguments).wait()
    token = start_command("token", "--cluster", user_file, stdout=subprocess.PIPE).communicate()[0]
    authorization = {"Authorization": b"Bearer " + token.strip()}
    http_client = httpx.Client(headers=authorization, timeout=60, trust_env=False)
    services = {name: start_service(name) for name in (*PORTS, "first", "second")}
    client = resources.enter_context(caravel.connect(user_file))
    client.register_pipeline("event", build_map)
    schedule = f"*/{PERIOD_S} * * * * *"
    first_time = client.register_pipeline(
        "tick", build_scheduled_map, schedule=schedule
    ).next_run_at
    assert count_workers() == 0

    (fault_thread := threading.Thread(target=inject_faults)).start()
    with concurrent.futures.ThreadPoolExecutor(128) as pool:
        futures = []
        for seed in range(int(LOAD_DURATION_S / EVENT_INTERVAL_S)):
            futures.append(pool.submit(deliver_event, seed))
            time.sleep(EVENT_INTERVAL_S)
            count_workers()
        event_run_ids = [future.result() for future in futures]
    fault_thread.join()
    last_time = time.time() - PERIOD_S
    missed_times = client.get_pipeline("tick").missed_times
    client.delete_pipeline("tick")
    assert poll_until(lambda: not count_workers() and not list_workers(), 120, interval_s=0.5)
    event_run_ids.append(deliver_event(len(futures)))
    assert count_workers() > 0
    assert poll_until(lambda: not count_workers(), 120, interval_s=0.5)

    runs = client.list_runs(None)
    assert {run.status for run in runs} == {"completed"}
    assert all(first == second for first, second in event_run_ids)
    saved_ids = sorted(run.id for run in runs if run.name == "event")
    assert saved_ids == sorted(run_ids[0] for run_ids in event_run_ids)
    ticks = sorted((run.pipeline.scheduled_at, run.id) for run in runs if run.name == "tick")
    for scheduled_at, run_id in ticks:
        expected_map = compute_expected_map(int(scheduled_at))
        assert numpy.array_equal(client.get_run(run_id).result(60), expected_map)
    times = sorted([*(item[0] for item in ticks), *missed_times])
    assert times == [first_time + PERIOD_S * index for index in range(len(times))]
    assert times[-1] >= last_time - PERIOD_S
    print(
        "events", len(saved_ids), "scheduled", len(ticks), "missed", len(missed_times), dict(counts)
    )
    print("workers", "".join(map(str, worker_counts)))
