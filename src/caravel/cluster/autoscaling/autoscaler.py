"""Observes a pool, and executes the decisions of the policy. It stores nothing."""

import asyncio
import contextlib
import logging
import os
import subprocess
import sys
import time
from pathlib import Path

from caravel.client.router import ShardRouter
from caravel.cluster.autoscaling.policy import (
    Observation,
    ScalingDecision,
    ScalingSettings,
    ScalingState,
    plan_scaling,
)
from caravel.configuration.cluster_file import CLUSTER_FILE_VARIABLE, load_cluster_config
from caravel.protocol.client_messages import DrainWorker, PoolReport, ReportPool
from caravel.protocol.errors import (
    ClusterOverloadedError,
    ClusterUnavailableError,
    InvalidArgumentError,
)

logger = logging.getLogger(__name__)

POOL_VARIABLE = "CARAVEL_POOL"
POLL_INTERVAL_S = 0.5
# Longer than an election. With the interval, it is shorter than the lease.
REQUEST_TIMEOUT_S = 3.0


class StartCommands:
    """Runs the operator's command. A command that is the worker itself outlives this process."""

    def __init__(self, command: str, environment: dict[str, str]) -> None:
        self._command = command
        self._environment = environment
        self._processes: list[subprocess.Popen[bytes]] = []
        self._failure_count = 0

    def start_command(self) -> None:
        try:
            process = subprocess.Popen(
                self._command,
                shell=True,
                env=self._environment,
                stdin=subprocess.DEVNULL,
                stdout=sys.stderr,
                start_new_session=True,  # Ctrl-C must not reach the workers.
            )
        except OSError as error:
            logger.error("cannot run the start command: %s", error)
            self._failure_count += 1
        else:
            self._processes.append(process)

    def collect_failures(self) -> int:
        """Return how many commands have failed since the previous call."""
        exit_codes = [code for process in self._processes if (code := process.poll())]
        self._processes = [process for process in self._processes if process.returncode is None]
        for exit_code in set(exit_codes):
            count = exit_codes.count(exit_code)
            logger.error("%d start commands failed with exit_code=%d", count, exit_code)
        failure_count, self._failure_count = self._failure_count + len(exit_codes), 0
        return failure_count


class Autoscaler:
    def __init__(
        self, cluster_file: Path, pool: str, start_command: str, settings: ScalingSettings
    ) -> None:
        self._router = ShardRouter(load_cluster_config(cluster_file), cluster_file)
        self._request = ReportPool(pool, os.urandom(8).hex())
        self._settings = settings
        variables = {CLUSTER_FILE_VARIABLE: str(cluster_file), POOL_VARIABLE: pool}
        self._commands = StartCommands(start_command, os.environ | variables)
        self._state = ScalingState()
        self._status_text = ""

    async def run_until_cancelled(self) -> None:
        with contextlib.closing(self._router):
            while True:
                try:
                    await self._scale_pool()
                except (ClusterUnavailableError, ClusterOverloadedError) as error:
                    self._log_status(f"waits for the store: {error}")
                await asyncio.sleep(POLL_INTERVAL_S)

    async def _scale_pool(self) -> None:
        reports: list[PoolReport] = await self._router.call_current_shards(
            self._request, PoolReport, REQUEST_TIMEOUT_S, allow_partial=True
        )
        observation = Observation(
            time.monotonic(),
            reports,
            is_complete=len(reports) == len(self._router.shards),
            failed_command_count=self._commands.collect_failures(),
        )
        self._state, decision = plan_scaling(self._settings, self._state, observation)
        self._log_status("is active" if reports[0].has_lease else "stands by for another one")
        self._log_decision(decision)
        for _ in range(decision.start_count):
            self._commands.start_command()
        for worker_id in decision.drained_ids:
            with contextlib.suppress(InvalidArgumentError):  # It has disconnected.
                await self._router.call(0, DrainWorker(worker_id), str, REQUEST_TIMEOUT_S)

    def _log_status(self, text: str) -> None:
        if text != self._status_text:
            self._status_text = text
            logger.info("the autoscaler of pool=%s %s", self._request.pool, text)

    def _log_decision(self, decision: ScalingDecision) -> None:
        if decision.expired_start_count:
            logger.error(
                "%d start commands added no worker to pool=%s within start_timeout=%g; check "
                "that the command passes `--pool` and this cluster's file",
                decision.expired_start_count,
                self._request.pool,
                self._settings.start_timeout_s,
            )
        if decision.start_count or decision.drained_ids:
            logger.info(
                "worker_count=%d, target_count=%d: starting %d, draining %d",
                decision.worker_count,
                decision.target_count,
                decision.start_count,
                len(decision.drained_ids),
            )
