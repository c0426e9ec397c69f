"""A shard of Raft replica processes for tests."""

import json
import pickle
import subprocess
import sys
import uuid
from pathlib import Path

from caravel.raft.directory import initialize_raft_directory, remove_continuity_marker
from caravel.transport.addresses import bind_socket, join_address
from caravel.transport.credentials import create_node_credentials
from tests.support import wait_until


class RaftShard:
    def __init__(self, root, replica_count, script=None):
        self.identity = uuid.uuid4().hex
        self.directories = [root / f"replica-{index}" for index in range(replica_count)]
        self.processes = {}
        self._root = root
        self._script = script or Path(__file__).with_name("raft_replica.py")
        self._credentials = create_node_credentials()
        self._reserved_sockets = []
        self._addresses = [self.reserve_address() for _ in range(replica_count)]
        for index, directory in enumerate(self.directories):
            initialize_raft_directory(directory, self.identity)
            self.start_replica(index)

    def reserve_address(self):
        # A bound socket that does not listen keeps other tests off the port.
        self._reserved_sockets.append(bind_socket("127.0.0.1:0"))
        return join_address(*self._reserved_sockets[-1].getsockname())

    def start_replica(self, index, address=None):
        addresses = list(self._addresses)
        addresses[index] = address or addresses[index]
        arguments = self.identity, self.directories[index], index, addresses, self._credentials
        argument_file = self._root / f"arguments-{index}.pickle"
        argument_file.write_bytes(pickle.dumps(arguments))
        self.processes[index] = subprocess.Popen(
            [sys.executable, self._script, argument_file],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,  # Linux divides the CPU time among sessions.
        )

    def kill_replica(self, index):
        with self.processes.pop(index) as process:
            process.kill()

    def send_command(self, index, *command):
        print(json.dumps(command), file=self.processes[index].stdin, flush=True)

    def run_command(self, index, *command):
        self.send_command(index, *command)
        return json.loads(self.processes[index].stdout.readline())

    def get_status(self, index):
        return self.run_command(index, "get_status")

    def wait_for_convergence(self, payload_count):
        """Wait until all running replicas are verified and identical. Return the leader's index."""
        statuses = {}

        def has_converged():
            statuses.update({index: self.get_status(index) for index in self.processes})
            values = statuses.values()
            return (
                sum(status["is_leader"] for status in values) == 1
                and all(status["is_verified"] for status in values)
                and all(status["payload_count"] >= payload_count for status in values)
                and len({status["digest"] for status in values}) == 1
            )

        wait_until(has_converged)
        return next(index for index, status in statuses.items() if status["is_leader"])

    def commit_payloads(self, count, size=100):
        latencies = []
        while len(latencies) < count:
            leader = self.wait_for_convergence(0)
            latencies += self.run_command(leader, "commit_payloads", count - len(latencies), size)
        return latencies

    def add_member(self, member_id, address):
        command = "add_member", member_id, address
        wait_until(lambda: self.run_command(self.wait_for_convergence(0), *command))

    def close(self):
        for index in list(self.processes):
            self.kill_replica(index)
        for index in range(len(self.directories)):
            remove_continuity_marker(self.identity, index)
        for reserved_socket in self._reserved_sockets:
            reserved_socket.close()
