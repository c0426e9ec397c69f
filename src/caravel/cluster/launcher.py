"""The parent's handle of a launcher process, which forks the nodes of one machine."""

import contextlib
import dataclasses
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import msgspec

from caravel.cluster import launcher_messages as messages
from caravel.cluster.layout import get_log_file
from caravel.cluster.node_logging import read_last_message
from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol.errors import ConfigurationError, NodeStartError
from caravel.protocol.lifetimes import NodeLifetime
from caravel.protocol.template_messages import SpawnerRequest


@dataclasses.dataclass
class NodeProcess:
    """One incarnation of a node. Only the launcher's event thread modifies it."""

    spec: messages.NodeSpec
    address: str = ""
    pid: int = 0
    is_forked: bool = False
    is_ready: bool = False
    is_draining: bool = False
    exit_code: int | None = None
    failure_reason: str | None = None
    started_at: float = dataclasses.field(default_factory=time.monotonic)
    lifetime: NodeLifetime = dataclasses.field(default_factory=lambda: NodeLifetime(time.time()))
    exited_at: float = 0.0  # Unix time.

    @property
    def is_alive(self) -> bool:
        return self.exit_code is None

    @property
    def is_drained(self) -> bool:
        """A worker stays stopped after the start of its drain, even if it then crashes."""
        if self.is_draining:
            return not self.is_alive
        return isinstance(self.spec, messages.WorkerSpec) and self.exit_code == 0


class Launcher:
    """Starts and signals nodes. The launcher process stops them all when its parent exits."""

    def __init__(
        self,
        directory: Path,
        is_temporary: bool = False,
        held_descriptors: Sequence[int] = (),
        environment: dict[str, str] | None = None,
        expected_request: SpawnerRequest | None = None,
    ) -> None:
        """`held_descriptors` stay open until the launcher process has stopped every node."""
        self.is_running = True
        self.on_exit: Callable[[], None] = lambda: None  # Called when a node or the launcher exits.
        self._directory = directory
        self._nodes: dict[str, NodeProcess] = {}
        self._changed = threading.Condition()
        log_file = get_log_file(directory, "launcher")
        log_file.parent.mkdir(parents=True, exist_ok=True)
        self._socket, child_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._socket.setblocking(True)  # Overrides a `socket.setdefaulttimeout` of the user.
        with child_socket, log_file.open("ab") as log:
            # -P: a module in the working directory must not shadow one that nodes import.
            # A new session: Ctrl-C in a notebook or terminal must not reach the nodes.
            module = "caravel.cluster.launcher_process"
            self.process = subprocess.Popen(
                [sys.executable, "-P", "-m", module, str(child_socket.fileno())],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                pass_fds=[child_socket.fileno(), *held_descriptors],
                env=os.environ | (environment or {}),
                start_new_session=True,
            )
        self._send_message(
            messages.LauncherSettings(
                os.getpid(), str(directory), is_temporary, bool(held_descriptors), expected_request
            )
        )
        self._event_thread = threading.Thread(
            target=self._receive_events, name="caravel-launcher", daemon=True
        )
        self._event_thread.start()

    def list_nodes(self) -> list[NodeProcess]:
        with self._changed:
            return list(self._nodes.values())

    def get_node(self, name: str) -> NodeProcess:
        if name not in self._nodes:
            raise ConfigurationError(f"no node has name={name!r}; list_nodes() has the names")
        return self._nodes[name]

    def start_nodes(
        self, specs: Iterable[messages.NodeSpec], config: ClusterConfig
    ) -> list[NodeProcess]:
        """Fork nodes and return them once their pids are known. No live node may share a name."""
        nodes = [NodeProcess(spec) for spec in specs]
        for node in nodes:
            with self._changed:
                # Readers see the previous pid until the fork: `os.kill(0, ...)` hits the caller.
                if previous := self._nodes.get(node.spec.name):
                    node.pid, node.address = previous.pid, previous.address
                    node.lifetime = previous.lifetime.add_restart(
                        previous.exited_at, previous.exit_code or 0, time.time()
                    )
                self._nodes[node.spec.name] = node
            self._send_message(messages.StartNode(node.spec, config, node.lifetime))
        # The launcher executes commands in order.
        self._wait_for(lambda: not nodes or nodes[-1].is_forked or not nodes[-1].is_alive, None)
        return nodes

    def signal_node(self, node: NodeProcess, signal_number: signal.Signals) -> None:
        # Only the node's parent can signal it without a race against the reuse of its pid.
        self._send_message(messages.SignalNode(node.spec.name, signal_number))

    def wait_until_ready(self, nodes: Iterable[NodeProcess], timeout_s: float) -> bool:
        """Return whether all `nodes` became ready. Raise `NodeStartError` if one exited first."""
        deadline = time.monotonic() + timeout_s
        return all(self._wait_for_start(node, deadline - time.monotonic()) for node in nodes)

    def wait_until_exited(self, node: NodeProcess) -> None:
        self._wait_for(lambda: not node.is_alive, None)

    def describe_exit(self, node: NodeProcess) -> str:
        name = node.spec.name
        if node.failure_reason is not None:
            return f"node {name} did not start: {node.failure_reason}"
        if self.is_running:
            log_file = get_log_file(self._directory, name)
            if node.exit_code == os.EX_CONFIG:
                return f"node {name} cannot read its data: {read_last_message(log_file)}"
            return f"node {name} exited with exit_code={node.exit_code}; see {log_file}"
        log_file = get_log_file(self._directory, "launcher")
        log_text = log_file.read_text(errors="replace") if log_file.exists() else ""
        return f"the launcher of node {name} has exited; its log ends with {log_text[-300:]!r}"

    def stop(self) -> None:
        """Stop every node and executor, and wait until they are gone."""
        self._socket.shutdown(socket.SHUT_WR)
        self.process.send_signal(signal.SIGCONT)
        self.process.wait()
        self._event_thread.join()
        self._socket.close()

    def _wait_for_start(self, node: NodeProcess, timeout_s: float) -> bool:
        if not self._wait_for(lambda: node.is_ready or not node.is_alive, timeout_s):
            return False
        if not node.is_ready:
            raise NodeStartError(self.describe_exit(node))
        return True

    def _wait_for(self, condition: Callable[[], bool], timeout_s: float | None) -> bool:
        with self._changed:
            return self._changed.wait_for(lambda: condition() or not self.is_running, timeout_s)

    def _send_message(self, message: messages.LauncherCommand | messages.LauncherSettings) -> None:
        if not self.is_running:
            return
        with contextlib.suppress(ConnectionError):  # The event thread reports a dead launcher.
            self._socket.send(msgspec.msgpack.encode(message), socket.MSG_NOSIGNAL)

    def _receive_events(self) -> None:
        decoder = msgspec.msgpack.Decoder(messages.NodeEvent)
        with contextlib.suppress(ConnectionError):
            while packet := self._socket.recv(messages.MAX_PACKET_SIZE):
                with self._changed:
                    self._apply_event(decoder.decode(packet))
                    self._changed.notify_all()
        with self._changed:
            self.is_running = False
            for node in self._nodes.values():
                if node.is_alive:
                    node.exit_code = -signal.SIGKILL  # The parent-death signal.
            self._changed.notify_all()
        self.on_exit()

    def _apply_event(self, event: messages.NodeEvent) -> None:
        node = self._nodes[event.name]
        match event:
            case messages.NodeStarted():
                node.pid, node.is_forked = event.pid, True
            case messages.NodeReady():
                node.pid, node.address, node.is_ready = event.pid, event.address, True
            case messages.NodeFailed():
                node.failure_reason = event.reason
            case messages.NodeDraining():
                node.is_draining = True
            case messages.NodeExited():
                node.exited_at, node.exit_code = time.time(), event.exit_code
                self.on_exit()
