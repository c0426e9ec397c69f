"""Restarts the nodes of a launcher when they die."""

import contextlib
import logging
import os
import select
import signal
import time
from pathlib import Path

from caravel.cluster.launcher import Launcher, NodeProcess
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.errors import CaravelError, NodeStartError

logger = logging.getLogger(__name__)

_STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT)
_MIN_RESTART_DELAY_S = 0.1
_MAX_RESTART_DELAY_S = 10.0
_STABLE_UPTIME_S = 5.0


def compute_restart_delay(previous_delay_s: float, uptime_s: float) -> float:
    """Return the delay before a restart. It doubles while a node keeps dying soon after start."""
    if uptime_s >= _STABLE_UPTIME_S:
        return _MIN_RESTART_DELAY_S
    return min(_MAX_RESTART_DELAY_S, max(_MIN_RESTART_DELAY_S, 2 * previous_delay_s))


class Supervisor:
    """Runs on the main thread and takes over SIGTERM and SIGINT."""

    def __init__(self, launcher: Launcher, cluster_file: Path) -> None:
        self._launcher = launcher
        self._cluster_file = cluster_file
        self._config = load_cluster_config(cluster_file)
        self._restart_delays: dict[str, float] = {}
        self._restart_times: dict[str, float] = {}
        # Any thread can receive a signal, and only this pipe then wakes the main thread.
        self._wakeup_reader, wakeup_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(wakeup_writer)
        for signal_number in _STOP_SIGNALS:
            signal.signal(signal_number, lambda *_: None)

        def report_exit() -> None:
            with contextlib.suppress(BlockingIOError):  # A full pipe already causes wakeups.
                os.write(wakeup_writer, b"\0")

        launcher.on_exit = report_exit

    def supervise_nodes(self) -> None:
        """Restart dead nodes until a stop signal arrives or every node is a drained worker."""
        while self._launcher.is_running:
            nodes = [node for node in self._launcher.list_nodes() if not node.is_drained]
            for node in nodes:
                if not node.is_alive and self._launcher.is_running:
                    self._restart_when_due(node)
            if not nodes or self._wait_for_wakeup(min(self._restart_times.values(), default=None)):
                return
        if exit_code := self._launcher.process.wait():
            raise CaravelError(f"the launcher process exited with exit_code={exit_code}")

    def terminate_nodes(self) -> None:
        """Let every node hand over its work and exit. Another stop signal ends the wait."""
        nodes = self._launcher.list_nodes()
        for node in nodes:
            self._launcher.signal_node(node, signal.SIGTERM)
            self._launcher.signal_node(node, signal.SIGCONT)
        while any(node.is_alive for node in nodes):
            if self._wait_for_wakeup(None):
                return

    def _restart_when_due(self, node: NodeProcess) -> None:
        if node.exit_code == os.EX_CONFIG:  # Its data has a format of another release.
            raise NodeStartError(self._launcher.describe_exit(node))
        name, now = node.spec.name, time.monotonic()
        if name not in self._restart_times:
            delay_s = compute_restart_delay(
                self._restart_delays.get(name, 0), now - node.started_at
            )
            self._restart_delays[name] = delay_s
            self._restart_times[name] = now + delay_s
            logger.warning("%s; restart in %.1f s", self._launcher.describe_exit(node), delay_s)
        elif now >= self._restart_times[name]:
            del self._restart_times[name]
            with contextlib.suppress(CaravelError):  # An operator may be editing the file.
                self._config = load_cluster_config(self._cluster_file)
            self._launcher.start_nodes([node.spec], self._config)

    def _wait_for_wakeup(self, deadline: float | None) -> bool:
        """Wait for an exit, a stop signal or `deadline`. Return whether it was a stop signal."""
        timeout_ms = None if deadline is None else 1000 * max(0.0, deadline - time.monotonic())
        poller = select.poll()
        poller.register(self._wakeup_reader, select.POLLIN)
        return bool(poller.poll(timeout_ms)) and os.read(self._wakeup_reader, 1)[0] in _STOP_SIGNALS
