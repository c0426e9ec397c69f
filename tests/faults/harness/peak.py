"""A recorded load beside `benchmarks.mix`, while workers and replicas fail in fixed cycles."""

import itertools
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from caravel.cluster.shard_requests import call_shard
from caravel.protocol.client_messages import ListWorkers, WorkerInfo
from tests.faults.harness import faults
from tests.faults.harness.campaign import check_cluster, run_step
from tests.faults.harness.load import Load
from tests.support import wait_until

_WORKER_FAULTS = (faults.kill_worker, faults.pause_worker, faults.kill_tenth_of_workers)
_STORE_FAULTS = (faults.kill_leader, faults.pause_leader, faults.erase_disks)
_STALL_FAULTS = (faults.stall_all_leaders, faults.stall_all_nodes, faults.stall_half_of_nodes)
_FAULT_DURATION_S = 6.0  # Above the timeout of each failure detector.
_FAULT_INTERVAL_S = 3.0
# Faults start once this fraction of the slots is busy.
_MIN_BUSY_FRACTION = 0.25
_MIX_START_TIMEOUT_S = 120


def run_peak_check(cluster, duration_s, mix_options, load_settings, has_stalls, time_margin_s):
    """Return the checker's report. The output of `benchmarks.mix` is saved as `mix.txt`."""
    options = mix_options | {"cluster": cluster.cluster_file, "duration": duration_s}
    command = [sys.executable, "-m", "benchmarks.mix"]
    command += [f"--{name}={value}" for name, value in options.items()]
    with (
        Load(cluster.cluster_file, cluster.directory, load_settings),
        subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as mix_process,
        ThreadPoolExecutor() as pool,
    ):
        wait_until(lambda: _is_loaded(cluster), _MIX_START_TIMEOUT_S, interval_s=0.5)
        deadline = time.monotonic() + duration_s - _FAULT_DURATION_S
        futures = [
            pool.submit(_inject_faults, cluster, functions, deadline, load_settings.seed)
            for functions in (_WORKER_FAULTS, _STALL_FAULTS if has_stalls else _STORE_FAULTS)
        ]
        mix_output, _ = mix_process.communicate()
        (cluster.directory / "mix.txt").write_text(mix_output)
        for future in futures:
            future.result()
    report = check_cluster(cluster, time_margin_s)
    mix_report = dict(line.split(": ", 1) for line in mix_output.splitlines())
    if mix_process.returncode or json.loads(mix_report["errors"]):
        errors = mix_report.get("errors")
        report.add_violation("mix", f"exit_code={mix_process.returncode} errors={errors}")
    return report


def _is_loaded(cluster):
    workers = call_shard(cluster.load_config(), 0, ListWorkers(), list[WorkerInfo])
    busy_count = sum(worker.busy_slot_count for worker in workers)
    return busy_count > _MIN_BUSY_FRACTION * sum(worker.slot_count for worker in workers)


def _inject_faults(cluster, functions, deadline, seed):
    generator = faults.create_fixed_generator(_FAULT_DURATION_S)
    generator.seed(seed)
    for function in itertools.cycle(functions):
        time.sleep(_FAULT_INTERVAL_S)
        if time.monotonic() > deadline:
            return
        if not run_step(cluster, "fault", function, generator, functions is _STORE_FAULTS):
            return  # A further fault could exceed the tolerated bounds.
