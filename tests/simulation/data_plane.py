"""The production object store, fetcher and sender, on objects that have a size but no bytes."""

import contextlib
from functools import partial
from unittest.mock import patch

from caravel.protocol.limits import MIB
from caravel.transport.flow_control import link_budget
from caravel.worker.data import sender, wire
from caravel.worker.data.arena import ExtentAllocator, round_to_pages
from caravel.worker.data.buffers import Buffer
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.download import Download
from caravel.worker.data.fetcher import Fetcher
from caravel.worker.data.object_store import ObjectStore
from tests.simulation.connection import FakeConnection

LINK_RATE = 1e9
DISK_RATE = 2e8
FRAME_SIZE = 12 * MIB


@contextlib.contextmanager
def enlarge_frames():
    """Large frames keep a transfer at a few steps."""
    with (
        patch.multiple(sender, _MIN_FRAME_SIZE=FRAME_SIZE, MAX_BULK_BODY_SIZE=FRAME_SIZE),
        patch.object(link_budget, "MIN_WINDOW_SIZE", 2 * FRAME_SIZE),
    ):
        yield


class FakeArena(ExtentAllocator):
    def allocate(self, size):
        return super().allocate(round_to_pages(size))

    def free(self, offset, size):
        super().free(offset, round_to_pages(size))

    def get_view(self, offset, size):
        return range(size)


class FakeSpillDisk:
    def __init__(self, process):
        self.files = set()
        self._process = process

    def allocate_file(self, size):
        self.files.add(file := Buffer(size, self.files.remove, path="spill"))
        return file

    def write_file(self, file, data, on_done):
        self._start_operation(file, len(data or ()), partial(on_done, None))

    def read_file(self, file, offset, size, on_done):
        self._start_operation(file, size, partial(on_done, range(size)))

    def _start_operation(self, file, size, on_done):
        assert file in self.files, "a spill file is used after its release"
        file.retain()
        self._process.call_later(size / DISK_RATE, lambda: (on_done(), file.release()))


class FakeDownload(Download):
    def record_data(self, data):
        self.readable_size += len(data)
        assert self.readable_size <= self.writable_size, "a source exceeds its grant"
        self.notify_relays()

    def is_intact(self):
        return True


class FakeReaderLink:
    """Implements `ReaderLink`. A frame is a list of messages and the size of its body."""

    def __init__(self, plane, connection, reader_id):
        self._plane, self._connection, self._queued_size = plane, connection, 0
        self._reader = sender.Reader(reader_id, self)
        self.close = connection.close
        connection.on_message = partial(plane.sender.handle_messages, self._reader)
        connection.on_close = partial(plane.sender.remove_reader, self._reader)

    def is_blocked(self):
        return bool(self._queued_size)

    def get_queued_size(self):
        return self._queued_size

    def send_messages(self, messages):
        self._connection.send((messages, 0))

    def send_data(self, transfer_id, content, offset, size):
        def finish_frame():
            self._queued_size = 0
            self._connection.send(([wire.TransferData(transfer_id)], size))
            self._plane.sender.handle_unblocked(self._reader)

        self._queued_size = size
        self._connection.process.call_later(size / self._plane.uplink_rate, finish_frame)


class SimulatedDataPlane:
    """Implements `FetchNetwork` and `FetchStorage`."""

    def __init__(self, worker, system, memory_limit):
        self.counters, self.disk = DataCounters(), FakeSpillDisk(worker.process)
        self.uplink_rate = LINK_RATE
        arena = FakeArena(memory_limit)
        self.store = ObjectStore(memory_limit, worker, arena, self.disk, self.counters)
        arguments = self.counters, system.is_zero_copy
        self.fetcher = Fetcher(worker.worker_id, worker, self.store, self, *arguments)
        self.sender = sender.Sender(worker, self.store, self.fetcher, *arguments)
        self.fetcher.network = self
        self._worker, self._system = worker, system
        self._connections = {}

    def add_output(self, key, size, is_primary):
        self.store.add_buffer(key, self._allocate_buffer(size, may_spill=True), is_primary)

    def discard_objects(self):
        for run_id in list(self.store._runs):
            self.store.release_run(run_id)

    def release_run(self, run_id):
        for component in (self.fetcher, self.sender, self.store):
            component.release_run(run_id)

    def is_empty(self):
        return not (self.store.memory.used_size or self.disk.files or self.fetcher.fetch_count)

    def create_download(self, key, size, may_spill):
        return (buffer := self._allocate_buffer(size, may_spill)) and FakeDownload(key, buffer)

    def read_stored_output(self, key, reference, on_done):
        def finish_read():  # The checker proves separately that every stored output has a copy.
            self.add_output(key, reference.size, is_primary=False)
            on_done(None)

        delay_s = self._system.clock.random.expovariate(1 / self._system.fetch_latency_s)
        return self._worker.process.start_timer(delay_s, finish_read).cancel

    def send_messages(self, source, messages):
        if source not in self._connections:
            self._connections[source] = self._connect_source(source)
        self._connections[source].send(messages)

    def disconnect_source(self, source):
        if connection := self._connections.pop(source, None):
            connection.close()

    def _allocate_buffer(self, size, may_spill):
        memory = self.store.memory
        if (extent := memory.try_allocate(size)) or not may_spill:
            return extent
        return memory.create_file(size, None, lambda error: None)

    def _connect_source(self, source):
        def handle_frame(frame):
            messages, body_size = frame
            self.fetcher.sources.record_activity(source)
            for message in messages:
                self.fetcher.handle_message(message)
                if body_size and (download := self.fetcher.get_download(message.transfer_id)):
                    download.record_data(range(body_size))
                    self.fetcher.handle_data(message.transfer_id, body_size)

        def handle_close():
            if self._connections.get(source) is local:
                del self._connections[source]
                self.fetcher.handle_disconnect(source)

        def create_end(worker, message_type):
            clock, network = self._system.clock, DataNetwork(self._system)
            return FakeConnection(clock, network, worker.node, worker.process, message_type)

        peer = self._system.workers[source]
        local = create_end(self._worker, tuple[list[wire.SourceMessage], int])
        remote = create_end(peer, list[wire.ReaderMessage])
        local.peer, remote.peer = remote, local
        local.on_message, local.on_close = handle_frame, handle_close
        FakeReaderLink(peer.data_plane, remote, self._worker.worker_id)
        return local


class DataNetwork:
    """The system's partitions, with a round trip of `fetch_latency_s`."""

    def __init__(self, system):
        self._system = system

    @property
    def blocked_links(self):
        return self._system.network.blocked_links

    def draw_latency(self):
        return self._system.clock.random.expovariate(2 / self._system.fetch_latency_s)
