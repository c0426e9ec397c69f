"""Creates a new cluster on the machines that join, times their steps, and collects the record."""

import argparse
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np

import caravel
from benchmarks.engines.caravel_clusters import REPLICA_COUNT, RunningCluster
from benchmarks.fleet.outages import Outage, plan_outages
from benchmarks.fleet.records import (
    CLUSTER_FILE_NAME,
    SETUP_TIMEOUT_S,
    Assignment,
    MachineResult,
    Registration,
    StepTimeout,
    create_archive,
    extract_archive,
    limit_time,
)
from benchmarks.fleet.rendezvous import accept_machines, broadcast_record, gather_records
from benchmarks.harness.load import BUILD_LEAD_S, RunOutcome, sleep_until, warm_up_cluster
from benchmarks.harness.measurement import Measurement, References
from benchmarks.workloads.arrivals import Arrival
from benchmarks.workloads.mixes import MIXES
from benchmarks.workloads.options import list_fault_offsets_s, prepare_arrivals
from caravel.cluster.polling import poll_until

ROLES = "store", "worker", "client"
SHARED_FILE_NAMES = [CLUSTER_FILE_NAME, "node.pem"]
LINK_PEER_COUNT = 4
BROADCAST_DELAY_S = 0.5  # Every machine has a broadcast time before it passes.
CONNECTION_DELAY_S = 1.0  # For the link test to open its connections.
REPLY_TIMEOUT_S = 15
# Tasks take their nominal durations on this share of the workers. A VM's speed alternates between
# two levels a factor of 2 apart, so the median is unstable. See journal/true-benchmark.md.
REFERENCE_PROBE_QUANTILE = 0.9


class Coordinator:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self._options = options
        self._directory = directory
        self._cluster = RunningCluster(str(directory / CLUSTER_FILE_NAME))
        self._machines: dict[Connection, Registration] = {}
        self._outages: dict[tuple[str, int], Outage] = {}
        self._created_at = time.monotonic()

    def run_measurement(self) -> Measurement:
        options = self._options
        self._machines = accept_machines(
            options.coordinator,
            options.key.encode(),
            options.machines,
            Registration,
            SETUP_TIMEOUT_S,
        )
        role_counts = Counter(machine.role for machine in self._machines.values())
        self._log_step(f"joined {dict(role_counts)}")
        if role_counts["store"] < REPLICA_COUNT or role_counts.keys() != set(ROLES):
            sys.exit(f"a measurement needs {REPLICA_COUNT} store machines, a worker and a client")
        options.workers = round(role_counts["worker"] * options.workers_per_machine)
        options.shards = options.shards or role_counts["store"]
        probes_s = [self._machines[connection].probe_s for connection in self._select("worker")]
        options.reference_probe_s = float(np.quantile(probes_s, REFERENCE_PROBE_QUANTILE))
        self._send_assignments()
        with prepare_arrivals(options, role_counts["client"]) as arrivals:
            link_rates = gather_records(self._machines, float | None, SETUP_TIMEOUT_S)
            rates = [link_rates[item] for item in self._select("worker") if link_rates.get(item)]
            self._prepare_cluster(arrivals[0])
        return self._measure(arrivals, statistics.fmean(rates) if rates else None)

    def disconnect_machines(self) -> None:
        for connection in self._machines:
            connection.close()

    def _select(self, role: str) -> list[Connection]:
        connections = [key for key, machine in self._machines.items() if machine.role == role]
        return sorted(connections, key=lambda connection: self._machines[connection].host)

    def _log_step(self, text: str) -> None:
        print(f"{time.monotonic() - self._created_at:.1f} s: {text}", file=sys.stderr, flush=True)

    def _run_caravel(self, *arguments: str, check: bool = True) -> None:
        command = [sys.executable, "-m", "caravel", *arguments]
        subprocess.run(command, check=check, stdout=subprocess.DEVNULL)

    def _create_cluster(
        self,
    ) -> tuple[dict[Connection, list[tuple[int, int]]], dict[Connection, bytes]]:
        """Return each machine's replicas, and its files."""
        stores = self._select("store")
        replicas = {connection: [] for connection in self._machines}
        shard_options = []
        for shard_index in range(self._options.shards):
            addresses = []
            for replica_index in range(REPLICA_COUNT):
                connection = stores[(shard_index + replica_index) % len(stores)]
                replicas[connection].append((shard_index, replica_index))
                port = self._options.port + len(replicas[connection])
                addresses.append(f"{self._machines[connection].host}:{port}")
            shard_options.append(f"--shard={','.join(addresses)}")
        # A replica refuses a copied directory while its original exists.
        with tempfile.TemporaryDirectory() as name:
            self._run_caravel("init", "--tls", f"--directory={name}", *shard_options)
            shared_archive = create_archive(Path(name), SHARED_FILE_NAMES)
            archives = dict.fromkeys(self._machines, shared_archive)
            for connection in stores:
                names = [f"store-{shard}-{replica}" for shard, replica in replicas[connection]]
                archives[connection] = create_archive(Path(name), SHARED_FILE_NAMES + names)
        extract_archive(shared_archive, self._directory)
        return replicas, archives

    def _send_assignments(self) -> None:
        replicas, archives = self._create_cluster()
        generator = random.Random(self._options.seed)
        offsets_s = (
            list_fault_offsets_s(self._options) if self._options.fault == "kill-worker" else []
        )
        victims = {offset_s: generator.choice(self._select("worker")) for offset_s in offsets_s}
        if self._options.fault == "stop-machines":
            counts = {role: len(self._select(role)) for role in ROLES}
            self._outages = plan_outages(counts, self._options.duration, generator)
        hosts = [machine.host for machine in self._machines.values()]
        generator.shuffle(hosts)
        link_test_time = time.time() + BROADCAST_DELAY_S + CONNECTION_DELAY_S
        for role in ROLES:
            connections = self._select(role)
            for role_index, connection in enumerate(connections):
                position = hosts.index(self._machines[connection].host)
                assignment = Assignment(
                    archive=archives[connection],
                    role_index=role_index,
                    role_count=len(connections),
                    worker_count=self._options.workers,
                    replicas=replicas[connection],
                    kill_offsets_s=[key for key, victim in victims.items() if victim is connection],
                    link_peers=[*hosts[position + 1 :], *hosts[:position]][:LINK_PEER_COUNT],
                    link_test_time=link_test_time,
                    reference_probe_s=self._options.reference_probe_s,
                    outage=self._outages.get((role, role_index)),
                )
                broadcast_record([connection], assignment)

    def _prepare_cluster(self, arrival: Arrival) -> None:
        options = self._options

        def has_all_workers() -> bool:
            with ThreadPoolExecutor(options.shards) as pool:
                counts = pool.map(self._cluster.count_workers, range(options.shards))
                return min(counts) >= options.workers

        self._log_step("measured the links and started the nodes")
        with limit_time("start the cluster", SETUP_TIMEOUT_S):
            if not poll_until(has_all_workers, SETUP_TIMEOUT_S / 2, 0.2):
                self._log_step(f"continuing with fewer than worker_count={options.workers}")
            # The leaders would otherwise be balanced after 30 s, during the measurement.
            self._run_caravel("shard", "balance", f"--cluster={self._cluster.address}", check=False)
            self._log_step("the workers have registered")
            if MIXES[options.mix].needs_warm_up:
                warm_up_cluster(options, self._cluster.address, arrival)

    def _read_counters(self) -> Counter[str]:
        try:
            with limit_time("read the counters", REPLY_TIMEOUT_S):
                return Counter(self._cluster.read_counters())
        except (StepTimeout, caravel.CaravelError) as error:
            self._log_step(f"continuing without counters: {error}")
            return Counter()

    def _measure(self, arrivals: list[Arrival], link_mb_per_s: float | None) -> Measurement:
        options = self._options
        initial_counters = self._read_counters()
        start_time = time.time() + BROADCAST_DELAY_S + BUILD_LEAD_S
        broadcast_record(self._machines, start_time)
        self._log_step("sent the start time")
        os.nice(19)  # This process can share a client machine.
        references = References.compute(options, arrivals, link_mb_per_s)
        sleep_until(start_time + options.duration)
        gather_records(self._select("client"), type(None), options.timeout + REPLY_TIMEOUT_S)
        self._log_step("the runs have ended")
        counters = self._read_counters() - initial_counters
        broadcast_record(self._machines, None)
        nodes = self._select("worker") + self._select("store")
        results = gather_records(nodes, MachineResult, REPLY_TIMEOUT_S)
        timeout_s = options.timeout + REPLY_TIMEOUT_S
        results |= gather_records(self._select("client"), MachineResult, timeout_s)
        missing_hosts = [item.host for key, item in self._machines.items() if key not in results]
        self._log_step(f"collected the results; {missing_hosts=}")
        outcomes = {item.arrival_s: item for result in results.values() for item in result.outcomes}
        return Measurement(
            options=vars(options) | {"key": None},
            start_time=start_time,
            outcomes=[outcomes.get(item.time_s) or create_lost_outcome(item) for item in arrivals],
            references=references,
            machines=[result.machine for result in results.values()],
            counters=counters,
            fault_times=sorted(item for result in results.values() for item in result.fault_times),
            link_mb_per_s=link_mb_per_s,
            outage_times={
                role: start_time + item.start_s for (role, _), item in self._outages.items()
            },
        )


def create_lost_outcome(arrival: Arrival) -> RunOutcome:
    outcome = RunOutcome(arrival.time_s, arrival.user, arrival.shape_name, error="unreported")
    outcome.set_workflow(arrival.build_workflow())
    return outcome
