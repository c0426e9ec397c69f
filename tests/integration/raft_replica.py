"""A Raft replica process for tests. It answers one JSON command per line of standard input."""

import asyncio
import contextlib
import errno
import hashlib
import json
import logging
import os
import pickle
import sys
import time
from pathlib import Path

import uvloop

from caravel.protocol.errors import CorruptStateError, NotLeaderError
from caravel.protocol.membership import MemberChange
from caravel.raft.node import RaftNode
from caravel.raft.state_machine import ExportedFile
from caravel.transport.listener import Listener


class DigestStateMachine:
    """Counts and hashes the applied payloads."""

    def __init__(self):
        self.reset()
        self.has_exported_file = False
        self.changed = asyncio.Event()

    def reset(self, keeps_files=False):
        self.payload_count, self.digest = 0, ""

    def apply_entry(self, index, payload):
        self.payload_count += 1
        self.digest = hashlib.sha256(self.digest.encode() + payload).hexdigest()
        self.changed.set()

    def apply_membership(self, nonces, replica_count):
        pass

    def find_published_addresses(self, payloads):
        return None

    async def wait_until_complete(self):
        pass

    def save_snapshot(self, directory):
        state = json.dumps([self.payload_count, self.digest])
        return asyncio.to_thread((directory / "state.json").write_text, state)

    @contextlib.asynccontextmanager
    async def export_files(self):
        yield [
            ExportedFile("exported", 3 << 20, lambda _, size: asyncio.to_thread(os.urandom, size))
        ]

    async def verify_received_snapshot(self, directory, accepts_loss):
        pass

    async def verify_exported_state(self):
        pass

    def load_snapshot(self, directory):
        if not (directory / "state.json").exists():
            raise CorruptStateError("state.json is missing")
        self.payload_count, self.digest = json.loads((directory / "state.json").read_text())
        self.has_exported_file = (directory / "exported").exists()
        (directory / "exported").unlink(missing_ok=True)

    def remove_kept_files(self):
        pass

    def handle_leadership(self, is_leader):
        self.changed.set()


class Commands:
    def __init__(self, node, state):
        self.node, self.state = node, state

    async def get_status(self):
        return {
            "is_leader": self.node.is_leader,
            "is_verified": self.node.is_verified and not self.node.describe_pending_change(),
            "nonce": self.node.nonce,
            "term": self.node.term,
            "addresses": [member.address for member in self.node.membership.members],
            "stall": self.node.describe_stall() or "",
            "payload_count": self.state.payload_count,
            "digest": self.state.digest,
            "has_exported_file": self.state.has_exported_file,
        }

    async def commit_payloads(self, count, size):
        """Commit payloads one by one while leading, and return their latencies."""
        latencies = []
        for _ in range(count):
            payload, start_time = os.urandom(size), time.perf_counter()
            self.state.changed.clear()
            if self.node.propose(payload):
                await self.state.changed.wait()
            if not self.node.is_leader:
                break
            latencies.append(time.perf_counter() - start_time)
        return latencies

    async def confirm_read(self):
        try:
            await self.node.confirm_read()
        except NotLeaderError:
            return False
        return True

    async def transfer_leadership(self, replica_index):
        return self.node.transfer_leadership(replica_index)

    async def add_member(self, member_id, address):
        change = MemberChange(member_id, address)
        self.node.request_change(change)
        return change.is_applied_in(self.node.membership)

    async def block_event_loop(self, duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            time.sleep(0.01)
            self.node.send_overdue_heartbeats()

    async def stall_event_loop(self, duration_s, uses_cpu):
        deadline = time.monotonic() + duration_s
        time.sleep(0 if uses_cpu else duration_s)
        while time.monotonic() < deadline:
            pass

    async def fail_syncs(self):
        def fail_sync(descriptor):
            raise OSError(errno.EIO, "injected sync failure")

        os.fdatasync = fail_sync
        self.node.propose(b"unsynced")

    async def stop_node(self):
        await self.node.stop()


async def serve_commands(identity, directory, replica_index, addresses, credentials):
    listener, state = Listener(credentials), DigestStateMachine()
    node = RaftNode(identity, directory, replica_index, addresses, credentials, listener, state)
    await node.start()
    await listener.start(addresses[replica_index])
    commands = Commands(node, state)
    while line := await asyncio.to_thread(sys.stdin.readline):
        name, *arguments = json.loads(line)
        print(json.dumps(await getattr(commands, name)(*arguments)), flush=True)


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(process)d %(message)s")
    uvloop.run(serve_commands(*pickle.loads(Path(sys.argv[1]).read_bytes())))
