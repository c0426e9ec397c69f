"""Usage: run_campaign.py [--damaged-uploads] [--failpoints] [--no-worker-pauses]
    [--separate-faults] [--features CHECK,...] CAMPAIGN_OPTIONS

Adds contract_load.py and feature_load.py to the campaign of 0.3.0, whose options it takes.
"""

import argparse
import contextlib
import functools
import os
import random
import runpy
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from failpoints import LEADER_FAILPOINTS
from stalled_runs import inject_separate_faults

from tests.faults.harness import __main__ as harness
from tests.faults.harness import campaign, faults, patches
from tests.faults.test_worker_faults import FAILPOINTS as WORKER_FAILPOINTS

DIRECTORY = Path(__file__).absolute().parent
EARLIER_DIRECTORY = DIRECTORY.with_name("release-check-0.3")
TRIGGER_TIMEOUT_S = 3


def stop_at_failpoint(failpoints, cluster, generator):
    failpoint = generator.choice(failpoints)
    signal_number = generator.choice([signal.SIGKILL, signal.SIGSTOP])
    patches.enable_failpoint(cluster.directory, failpoint, signal_number)
    path, deadline = cluster.directory / failpoint.__name__, time.monotonic() + TRIGGER_TIMEOUT_S
    while path.is_symlink() and time.monotonic() < deadline:
        time.sleep(0.02)
    path.unlink(missing_ok=True)
    if pid := patches.find_triggered_pid(cluster.directory, failpoint):
        print("failpoint:", failpoint.__name__, signal_number.name, flush=True)
        Path(f"{path}.{pid}").unlink()
        names = [name for name in cluster.specs if cluster.get_process(name).pid == pid]
        time.sleep(0.3)
        generator.wait_during_fault()
        cluster.signal_nodes(names, signal.SIGCONT)
        cluster.start_nodes(names)


def stop_worker_at_failpoint(cluster, generator):
    stop_at_failpoint(WORKER_FAILPOINTS, cluster, generator)


def stop_leader_at_failpoint(cluster, generator):
    stop_at_failpoint(LEADER_FAILPOINTS, cluster, generator)


def skip_fault(cluster, generator):
    time.sleep(3)


def add_contract_load(run_campaign, cluster, settings, load_settings):
    user_files = [cluster.data_directory / f"{user}.toml" for user in ("dan", "eve", "fay")]
    for path in user_files:
        cluster.run_command("user", "issue", path.stem, "--output", path)
    arguments = [cluster.directory, settings.duration_s, settings.seed, 0, *user_files]
    with run_script("contract_load.py", arguments):
        return run_campaign(cluster, settings, load_settings)


def add_feature_load(names, run_campaign, cluster, settings, load_settings):
    arguments = [cluster.cluster_file, cluster.directory, settings.duration_s, settings.seed]
    with run_script("feature_load.py", [*arguments, *names]):
        return run_campaign(cluster, settings, load_settings)


@contextlib.contextmanager
def run_script(name, arguments):
    with subprocess.Popen([sys.executable, DIRECTORY / name, *map(str, arguments)]) as process:
        yield
    exit_codes.append(process.returncode)


def damage_uploads(resources):
    """Put a proxy before the bucket, which damages up to a quarter of the uploads."""
    from tests import s3_proxy, s3_server  # They need the extra `s3`.

    start_server, stop_request = s3_server.S3Server.start, threading.Event()

    def start_with_proxy(server):
        start_server(server)
        proxy = resources.enter_context(s3_proxy.open_proxy(server.config))
        proxy.handle_error = lambda *arguments: None  # A killed node ends its request early.
        server.config = proxy.config
        resources.callback(lambda: print("damaged uploads:", len(proxy.damaged_statuses)))
        resources.callback(stop_request.set)

        def request_damage():
            while not stop_request.wait(0.01):
                proxy.pending_damage_count = int(random.random() < 0.25)

        threading.Thread(target=request_damage, daemon=True).start()

    s3_proxy.DamagingProxy.request_queue_size = 1024
    s3_server.S3Server.start = start_with_proxy
    sys.argv.append("--object-storage")


if __name__ == "__main__":
    exit_codes = []
    campaign.run_campaign = functools.partial(add_contract_load, campaign.run_campaign)
    sys.path.append(str(EARLIER_DIRECTORY))
    parser = argparse.ArgumentParser(allow_abbrev=False)
    for flag in ("--damaged-uploads", "--failpoints", "--no-worker-pauses", "--separate-faults"):
        parser.add_argument(flag, action="store_true")
    parser.add_argument("--features", type=lambda text: text.split(","))
    flags, sys.argv[1:] = parser.parse_known_args()
    if flags.separate_faults:
        campaign._Schedule.run_threads = inject_separate_faults
    if flags.features:
        campaign.run_campaign = functools.partial(
            add_feature_load, flags.features, campaign.run_campaign
        )
    if flags.no_worker_pauses:
        faults.WORKER_FAULT_WEIGHTS = {faults.kill_worker: 1, faults.kill_half_of_workers: 1}
        faults.STORE_FAULT_WEIGHTS = {skip_fault: 1}
    if flags.failpoints:
        os.environ["PYTHONPATH"] += f"{os.pathsep}{DIRECTORY}"
        harness.FREQUENT_MAINTENANCE += (*WORKER_FAILPOINTS, *LEADER_FAILPOINTS)
        sys.argv.append("--frequent-maintenance")
        faults.WORKER_FAULT_WEIGHTS[stop_worker_at_failpoint] = 60
        faults.STORE_FAULT_WEIGHTS[stop_leader_at_failpoint] = 40
    with contextlib.ExitStack() as stack:
        if flags.damaged_uploads:
            damage_uploads(stack)
        try:
            runpy.run_path(str(EARLIER_DIRECTORY / "campaign.py"), run_name="__main__")
        except SystemExit as campaign_exit:
            exit_codes.append(campaign_exit.code)
    print(f"{exit_codes=}")
    sys.exit(any(exit_codes))
