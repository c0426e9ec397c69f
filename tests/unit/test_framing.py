import contextlib
import struct
import subprocess
import sys
from itertools import pairwise

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from caravel.protocol.client_messages import ListRuns, Request, WatchRun
from caravel.transport.framing import FrameDecoder, FrameEncoder, FrameError


def encode_frame(messages):
    encoder = FrameEncoder()
    for message in messages:
        encoder.add_message(message)
    return encoder.take_frame()


@given(st.lists(st.lists(st.binary(), max_size=5), max_size=8), st.lists(st.integers(0, 200)))
def test_messages_survive_any_split_of_the_stream(frames, split_offsets):
    stream = b"".join(map(encode_frame, frames))
    decoder = FrameDecoder(memoryview)
    decoded = []
    for start, end in pairwise([0, *sorted(split_offsets), None]):
        decoded += decoder.decode_messages(stream[start:end])
    assert decoded == [message for frame in frames for message in frame]


@settings(max_examples=1000)
@given(st.dictionaries(st.integers(0, 200), st.integers(0, 255), max_size=4), st.binary())
def test_corrupt_frame_gives_typed_messages_or_frame_error(mutations, suffix):
    frame = encode_frame([Request(1, ListRuns(5, "ada")), Request(2, WatchRun("00", 1.0, True))])
    for offset, value in mutations.items():
        frame[offset % len(frame)] = value
    with contextlib.suppress(FrameError):
        messages = FrameDecoder(Request).decode_messages(bytes(frame) + suffix)
        assert all(isinstance(message, Request) for message in messages)


@pytest.mark.parametrize(
    "body", [b"", b"\x91" * 100_000, b"\xdd\xff\xff\xff\xff"], ids=["empty", "deep", "long"]
)
def test_malformed_body_is_a_frame_error(body):
    with pytest.raises(FrameError):
        FrameDecoder(list).decode_messages(struct.pack("!I", len(body)) + body)


def test_oversized_frame_is_refused_from_its_header():
    with pytest.raises(FrameError, match="frame_size=4294967295 exceeds max_frame_size"):
        FrameDecoder(bytes).decode_messages(b"\xff" * 4)


def test_failed_encoding_leaves_the_frame_intact():
    encoder = FrameEncoder()
    encoder.add_message([1])
    with pytest.raises(FrameError):
        encoder.add_message([2, object()])
    encoder.add_message([3])
    assert FrameDecoder(list[int]).decode_messages(bytes(encoder.take_frame())) == [[1], [3]]


CONCURRENT_DECODERS_SCRIPT = """
import sys, threading, msgspec
from caravel.transport.framing import get_decoder

sys.setswitchinterval(1e-6)
for _ in range(300):
    inner = msgspec.defstruct("Inner", [(f"item_{index}", int, 0) for index in range(30)])
    outer = msgspec.defstruct("Outer", [("first", list[inner]), ("second", dict[str, inner])])
    data = msgspec.msgpack.encode([outer([inner()], {"key": inner()})])
    barrier = threading.Barrier(3)

    def decode_message():
        barrier.wait()
        get_decoder(outer).decode(data)

    threads = [threading.Thread(target=decode_message) for _ in range(3)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
"""


def test_threads_can_build_the_decoder_of_one_type_at_once():
    command = [sys.executable, "-c", CONCURRENT_DECODERS_SCRIPT]
    process = subprocess.run(command, capture_output=True)
    assert (process.returncode, process.stderr) == (0, b"")
