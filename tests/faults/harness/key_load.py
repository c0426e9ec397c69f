"""Repeats idempotency keys through `submit`, `retry`, `submit_pipeline` and HTTP."""

import collections
import contextlib
import itertools
import json
import operator
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

import caravel
from tests.faults.harness.cluster import run_cluster_command

_PIPELINE_NAME = "negate"
_THREAD_COUNT = 3
_INTERVAL_S = 0.15
_TIMEOUTS_S = (0.01, 1, 10, 10)
_EARLIER_KEY_COUNT = 60
_INITIALIZING_PROGRAM = """
import pathlib, sys
from caravel.cluster.provisioning import _initialize_shards
from caravel.configuration.cluster_file import load_cluster_config

config = load_cluster_config(path := pathlib.Path(sys.argv[1]))
with _initialize_shards(config, range(len(config.shards)), path.parent):
    pass
"""
_SUBMITTING_PROGRAM = """
import json, operator, sys
import caravel

negate, client, run_ids = caravel.task(operator.neg), caravel.connect(sys.argv[1]), {}
for number in range(int(sys.argv[2])):
    key = f"submit-{number}"
    run = client.submit(negate.bind(number), name=key, idempotency_key=key)
    run_ids[key] = run.id
    key = f"retry-{number}"
    (run := client.submit(negate.bind(number), name=key)).cancel()
    run_ids[f"source-{key}"], run_ids[key] = run.id, run.retry(idempotency_key=key).id
print(json.dumps(run_ids))
"""


def store_earlier_keys(cluster, python):
    """Return the run IDs of keys that the release of `python` stores. No worker may be running."""
    cluster.stop_nodes(names := cluster.list_replicas(), signal.SIGTERM)
    for name in names:
        shutil.rmtree(cluster.get_directory(name))
        cluster.remove_marker(name)
    with contextlib.ExitStack() as resources:
        resources.enter_context(patch.dict(os.environ, PYTHONPATH=""))
        subprocess.check_call([python, "-c", _INITIALIZING_PROGRAM, cluster.cluster_file])
        for name in names:
            spec = cluster.specs[name]
            options = f"--shard={spec.shard_index}", f"--replica={spec.replica_index}"
            command = [python, "-m", "caravel", "store", f"--cluster={cluster.cluster_file}"]
            with cluster.enter_host(cluster.hosts[name]):
                process = subprocess.Popen([*command, *options], stdout=subprocess.DEVNULL)
            resources.enter_context(process)
            resources.callback(process.terminate)
        arguments = _SUBMITTING_PROGRAM, cluster.cluster_file, str(_EARLIER_KEY_COUNT)
        run_ids = json.loads(subprocess.check_output([python, "-c", *arguments]))
    cluster.start_nodes(names)
    cluster.wait_until_recovered()
    return run_ids


class KeyLoad:
    """A key is `KIND-NUMBER`, its run has that name, and its result is the negated number."""

    def __init__(self, cluster, earlier_run_ids):
        self._cluster, self._stop_request = cluster, threading.Event()
        self._answers = collections.defaultdict(set)  # The run IDs of each key.
        self._source_ids = {}  # The cancelled run that each key retries.
        self._keys, self._numbers = [], itertools.count(_EARLIER_KEY_COUNT)
        self._counts, self._errors = collections.Counter(), []
        for key, run_id in earlier_run_ids.items():
            if key.startswith("source-"):
                self._source_ids[key.removeprefix("source-")] = run_id
            else:
                self._answers[key].add(run_id)
                self._keys.append(key)

    @contextlib.contextmanager
    def apply_load(self):
        user_file = self._cluster.data_directory / "ingest.toml"
        self._cluster.run_command("user", "issue", "ingest", "--output", user_file)
        self._token = run_cluster_command(user_file, "token").strip()
        with caravel.connect(user_file) as client:
            client.register_pipeline(_PIPELINE_NAME, lambda x: caravel.task(operator.neg).bind(x))
        command = [sys.executable, "-m", "caravel", "serve", "--port=0", f"--cluster={user_file}"]
        with contextlib.ExitStack() as resources:
            server = resources.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
            resources.callback(server.terminate)
            self._url = server.stdout.readline().split()[1].decode()
            pool = resources.enter_context(ThreadPoolExecutor(_THREAD_COUNT))
            resources.callback(self._stop_request.set)
            futures = [pool.submit(self._send_keys, index) for index in range(_THREAD_COUNT)]
            yield
        for future in futures:
            future.result()

    def check_keys(self, report, timeout_s):
        """Repeat every key with a new client, and compare with the answers and the stored runs."""
        with caravel.connect(self._cluster.cluster_file) as client:
            for key in self._keys:
                run_id = self._send_key(client, key, timeout_s)
                self._answers[key].add(run_id)
                if client.get_run(run_id).result(timeout_s) != -_get_number(key):
                    report.add_violation("P2", f"{key=} has a wrong result in {run_id=}")
            stored_ids = collections.defaultdict(set)
            for info in client.list_runs(None):
                if info.id != self._source_ids.get(info.name):
                    stored_ids[info.name].add(info.id)
        for key in self._keys:
            if len(run_ids := self._answers[key]) != 1 or run_ids != stored_ids[key]:
                report.add_violation("key", f"{key=} gave {run_ids=} and has {stored_ids[key]}")
        while self._errors:
            report.add_violation("error", self._errors.pop())
        report.counts |= self._counts + collections.Counter(keys=len(self._keys))

    def _send_keys(self, seed):
        """Each thread has its own client, which gets added shards only from the store."""
        generator = random.Random(seed)
        with caravel.connect(self._cluster.cluster_file) as client:
            while not self._stop_request.wait(_INTERVAL_S):
                try:
                    if not self._keys or generator.random() < 0.25:
                        self._add_key(client, generator.choice(["submit", "retry", "pipeline"]))
                    key = generator.choice(generator.choice([self._keys, self._keys[-2:]]) or [""])
                    self._counts["keyed requests"] += 1
                    if key.startswith("pipeline") and generator.random() < 0.5:
                        self._answers[key].add(self._post_key(key))
                    elif key:
                        run_id = self._send_key(client, key, generator.choice(_TIMEOUTS_S))
                        self._answers[key].add(run_id)
                except (caravel.ClusterUnavailableError, caravel.ClusterOverloadedError):
                    self._counts["keyed requests with a transient error"] += 1
                except Exception as error:
                    self._errors.append(f"a keyed request raised {error!r}")

    def _add_key(self, client, kind):
        key = f"{kind}-{next(self._numbers)}"
        if kind == "retry":
            run = client.submit(caravel.task(operator.neg).bind(_get_number(key)), name=key)
            run.cancel()
            if run.get_info().status == "completed":
                return
            self._source_ids[key] = run.id
        self._keys.append(key)

    def _send_key(self, client, key, timeout_s):
        options = {"idempotency_key": key, "timeout": timeout_s}
        if key.startswith("retry"):
            return client.get_run(self._source_ids[key]).retry(**options).id
        if key.startswith("pipeline"):
            arguments = {"x": _get_number(key)}
            options |= {"name": key, "user": "ingest"}
            return client.submit_pipeline(_PIPELINE_NAME, arguments, **options).id
        return client.submit(
            caravel.task(operator.neg).bind(_get_number(key)), name=key, **options
        ).id

    def _post_key(self, key):
        headers = {"Authorization": f"Bearer {self._token}", "Idempotency-Key": key}
        request = urllib.request.Request(
            f"{self._url}/v1/pipelines/{_PIPELINE_NAME}/runs",
            json.dumps({"arguments": {"x": _get_number(key)}, "name": key}).encode(),
            headers | {"Content-Type": "application/json"},
        )
        self._counts["keyed requests over HTTP"] += 1
        try:
            with urllib.request.urlopen(request) as response:
                return json.load(response)["id"]
        except urllib.error.HTTPError as error:
            with error:
                error_type = (
                    caravel.ClusterUnavailableError if error.code in (429, 503) else OSError
                )
                raise error_type(f"status={error.code}: {error.read()}") from None


def _get_number(key):
    return int(key.partition("-")[2])
