"""An ordered, reliable connection with the interface of the production Connection."""

from collections import deque
from functools import cache

from msgspec import msgpack

RETRANSMISSION_INTERVAL_S = 0.3

get_decoder = cache(msgpack.Decoder)


class FakeConnection:
    """One end. Messages are encoded, so the two processes share no object."""

    def __init__(self, clock, network, node, process, message_type):
        self.node, self.process = node, process
        self.peer = None
        self.is_closed = self.has_received_eof = False
        self.on_message = self.on_close = lambda *_: None
        self._clock, self._network = clock, network
        self._decoder = get_decoder(message_type)
        self._deferred_frames = []
        self._frames = deque()  # None ends the stream.

    def send(self, message):
        self.defer_message(message)
        self.flush()

    def defer_message(self, message):
        self._deferred_frames.append(msgpack.encode(message))

    def flush(self):
        frames, self._deferred_frames = self._deferred_frames, []
        for frame in [] if self.is_closed else frames:
            self._send_frame(frame)

    def poll_transfer_progress(self):
        return False

    async def wait_for_send_window(self):
        pass

    def close(self):
        if not self.is_closed:
            self.is_closed = True
            self._send_frame(None)
            self.process.call_later(0, lambda: self.on_close())

    def _send_frame(self, frame):
        self._frames.append(frame)
        self._clock.call_later(self._network.draw_latency(), self._transmit_frame)

    def _transmit_frame(self):
        if (self.node, self.peer.node) in self._network.blocked_links:
            self._clock.call_later(RETRANSMISSION_INTERVAL_S, self._transmit_frame)
        elif self.peer.process.is_alive:
            self.peer.process.run_step(self.peer.receive_frame, self._frames.popleft())
        else:
            self.process.run_step(self.receive_frame, None)

    def receive_frame(self, frame):
        if frame is None:
            self.has_received_eof = not self.is_closed
            self.close()
        elif not self.is_closed:
            self.on_message(self._decoder.decode(frame))
