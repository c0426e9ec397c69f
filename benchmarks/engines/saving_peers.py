"""The hosts of Dask and Ray, and the client that makes them save outputs: `--save-outputs`."""

import argparse
import contextlib
import itertools
import subprocess
import sys
import tempfile
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from benchmarks.engines import EngineClient, Submission, output_store
from benchmarks.harness.hosts import Host, create_hosts, get_address, list_slow_workers
from benchmarks.workloads.workflow import Graph

READ_CONCURRENCY = 4


def create_peer_hosts(options: argparse.Namespace, resources: contextlib.ExitStack) -> list[Host]:
    """Return the scheduler's host and the workers'. Start the store hosts, which precede them."""
    store_count = options.store_hosts if options.save_outputs else 0
    hosts = create_hosts(
        store_count + 1, options.workers, options.link_mbit, list_slow_workers(options)
    )
    for host in hosts if options.congestion_control else ():
        route = f"192.168.0.0/16 dev eth0 congctl {options.congestion_control}"
        subprocess.run(["ip", "-n", host.namespace, "route", "change", *route.split()], check=True)
    directory = resources.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True))
    for host in hosts[:store_count]:
        arguments = host.address, f"{directory}/{host.address}"
        process = host.start_module(output_store.__name__, *arguments, stdout=subprocess.PIPE)
        resources.callback(process.kill)
        if b"ready\n" not in process.stdout:
            sys.exit(f"the store host at address={host.address} did not start")
    return hosts[store_count:]


class SavingClient(EngineClient):
    """A run is complete once its outputs are saved, and they are read from the store."""

    def __init__(self, options: argparse.Namespace, client: EngineClient) -> None:
        self._client = client
        addresses = map(get_address, range(options.store_hosts))
        self._address_pairs = itertools.cycle(itertools.permutations(addresses, 2))

    def submit_graph(self, graph: Graph, keys: list[Any], user: str) -> Submission:
        names = [uuid.uuid4().hex for _ in keys]
        address_pairs = [next(self._address_pairs) for _ in keys]
        for key, name, address_pair in zip(keys, names, address_pairs, strict=True):
            function, *arguments = graph[key]
            function_name = f"{function.__module__}:{function.__name__}"
            graph[key] = output_store.call_and_save, function_name, name, *address_pair, *arguments
        submission = self._client.submit_graph(graph, keys, user)
        addresses = [address for address, _ in address_pairs]

        def wait_for_completion() -> None:
            for name, address in zip(names, addresses, strict=True):
                output_store.wait_until_saved(name, address)

        def read_outputs() -> list[Any]:
            submission.wait_for_completion()  # This reference keeps Dask from cancelling the run.
            wait_for_completion()
            with ThreadPoolExecutor(READ_CONCURRENCY) as pool:
                return list(pool.map(output_store.read_output, names, addresses))

        return Submission(None, wait_for_completion, read_outputs)

    def close(self) -> None:
        self._client.close()
