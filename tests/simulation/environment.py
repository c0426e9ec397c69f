"""The fake clock, network and disk. All randomness comes from one seeded generator."""

import heapq
import itertools
from random import Random
from types import SimpleNamespace

MAX_STEP_COUNT = 200_000


class Clock:
    """Runs callbacks in order of simulated time."""

    def __init__(self, seed):
        self.random = Random(seed)
        self.now = 0.0
        self.step_count = 0
        self._events = []
        self._sequence = itertools.count()

    def call_at(self, time, callback, *arguments):
        heapq.heappush(
            self._events, (max(time, self.now), next(self._sequence), callback, arguments)
        )

    def call_later(self, delay, callback, *arguments):
        self.call_at(self.now + delay, callback, *arguments)

    def run_for(self, duration):
        deadline = self.now + duration
        while self._events and self._events[0][0] <= deadline:
            self.now, _, callback, arguments = heapq.heappop(self._events)
            self.step_count += 1
            assert self.step_count < MAX_STEP_COUNT, f"liveness: a busy loop at time={self.now}"
            callback(*arguments)
        self.now = deadline

    def run_until(self, condition, timeout_s):
        """Return whether `condition()` became true within `timeout_s` of simulated time."""
        deadline = self.now + timeout_s
        while not condition():
            if self.now > deadline:
                return False
            self.run_for(0.1)
        return True

    def draw_boolean(self, probability):
        return self.random.random() < probability


class Process:
    """One incarnation of a node. Its callbacks wait while it is paused and vanish once it dies."""

    def __init__(self, clock, after_step=lambda: None):
        self.is_alive = True
        self._clock = clock
        self._after_step = after_step
        self._deferred = None

    def run_step(self, callback, *arguments):
        if not self.is_alive:
            return
        if self._deferred is not None:
            self._deferred.append((callback, arguments))
            return
        callback(*arguments)
        if self.is_alive:
            self._after_step()

    def call_later(self, delay, callback, *arguments):
        self._clock.call_later(delay, self.run_step, callback, *arguments)

    def start_timer(self, delay, callback):
        """Like `call_later`, but return a handle with `cancel`, as an event loop does."""
        callbacks = [callback]
        self.call_later(delay, lambda: callbacks and callback())
        return SimpleNamespace(cancel=callbacks.clear)

    def pause(self, duration):
        if self._deferred is None:
            self._deferred = []
            self._clock.call_later(duration, self._resume)

    def _resume(self):
        deferred, self._deferred = self._deferred, None
        for callback, arguments in deferred:
            self.run_step(callback, *arguments)


class Network:
    """Datagrams that can be lost, duplicated, delayed for seconds, or blocked in one direction."""

    def __init__(self, clock):
        choose = clock.random.choice
        self._clock = clock
        self.latency_s = choose([0.0005, 0.005, 0.02])
        self.loss_rate = choose([0, 0, 0.02, 0.15])
        self.duplication_rate = choose([0, 0.02, 0.2])
        self.long_delay_rate = choose([0, 0.01, 0.1])
        self.blocked_links = set()

    def draw_latency(self):
        return self._clock.random.expovariate(1 / self.latency_s)

    def can_connect(self, first, second):
        return self.blocked_links.isdisjoint([(first, second), (second, first)])

    def send(self, source, destination, deliver, *arguments):
        clock = self._clock
        if (source, destination) in self.blocked_links or clock.draw_boolean(self.loss_rate):
            return
        for _ in range(1 + clock.draw_boolean(self.duplication_rate)):
            is_delayed = clock.draw_boolean(self.long_delay_rate)
            delay = clock.random.uniform(0, 3) if is_delayed else self.draw_latency()
            clock.call_later(delay, deliver, *arguments)

    def partition(self, nodes, isolated):
        """Block the links from `isolated` to the other `nodes`, the reverse links, or both."""
        outbound = {(source, node) for source in isolated for node in nodes if node not in isolated}
        inbound = {(destination, source) for source, destination in outbound}
        self.blocked_links = self._clock.random.choice(
            [outbound, inbound, *[outbound | inbound] * 2]
        )

    def stop_faults(self):
        self.loss_rate = self.duplication_rate = self.long_delay_rate = 0
        self.blocked_links = set()


class CrashError(Exception):
    """The process stopped between two disk operations."""


class CrashPoint:
    """Raises CrashError once `remaining_count` operations have succeeded."""

    def __init__(self):
        self.remaining_count = None

    def count_operation(self):
        if self.remaining_count == 0:
            raise CrashError
        if self.remaining_count is not None:
            self.remaining_count -= 1


def _overwrite_range(contents, offset, data):
    contents.extend(bytes(max(0, offset - len(contents))))
    contents[offset : offset + len(data)] = data


class FakeFile:
    """A file with a page cache."""

    SECTOR_SIZE = 32

    def __init__(self, contents=b"", crash_point=None):
        self.synced = bytearray(contents)
        self._unsynced = []
        self._crash_point = crash_point or CrashPoint()

    def read(self):
        contents = self.synced.copy()
        for offset, data in self._unsynced:
            _overwrite_range(contents, offset, data)
        return bytes(contents)

    def write(self, offset, data):
        self._crash_point.count_operation()
        self._unsynced.append((offset, data))

    def sync(self):
        self._crash_point.count_operation()
        for offset, data in self._unsynced:
            _overwrite_range(self.synced, offset, data)
        self._unsynced.clear()

    def lose_power(self, random):
        """Keep none, all or a random subset of the unsynced sectors."""
        survival_rate = random.choice([0, 0.7, 1])
        for offset, data in self._unsynced:
            for start in range(0, len(data), self.SECTOR_SIZE):
                if random.random() < survival_rate:
                    _overwrite_range(
                        self.synced, offset + start, data[start : start + self.SECTOR_SIZE]
                    )
        self._unsynced.clear()


class FakeMarker:
    def __init__(self, crash_point=None):
        self.contents = b""
        self._crash_point = crash_point or CrashPoint()

    def read(self):
        return self.contents

    def write(self, data):
        self._crash_point.count_operation()
        self.contents = data

    def remove(self):
        self.write(b"")


class FakeDisk:
    """A replica's data directory."""

    def __init__(self, crash_point, wal_contents=(b"", b"")):
        self._crash_point = crash_point
        self.wal_files = [FakeFile(contents, crash_point) for contents in wal_contents]
        self.snapshots = {}
        self.blob_ids = set()
        self.swept_epoch = 0

    def copy(self):
        disk = FakeDisk(self._crash_point, [file.read() for file in self.wal_files])
        disk.snapshots, disk.blob_ids = dict(self.snapshots), set(self.blob_ids)
        disk.swept_epoch = self.swept_epoch
        return disk
