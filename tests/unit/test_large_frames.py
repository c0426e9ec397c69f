import random
from unittest.mock import Mock

from caravel.protocol.limits import MIB
from caravel.transport.framing import FrameDecoder, FrameEncoder
from caravel.transport.large_frames import LargeFrameReader
from tests.blob_shard import run_in_event_loop


@run_in_event_loop
async def test_retained_messages_survive_any_split_and_the_reuse_of_buffers():
    generator, encoder, decoder = random.Random(1), FrameEncoder(), FrameDecoder(memoryview)
    sizes = generator.choices([0, 1, 16_372, 16_373, 70_000, MIB // 2, MIB, 2 * MIB], k=80)
    payloads = [generator.randbytes(size) for size in sizes]
    stream = bytearray()
    for payload in payloads:
        encoder.add_message(payload)
        stream += encoder.take_frame()
    received = []

    def receive_data(data):
        for view in decoder.decode_messages(data):
            received.append(view if generator.random() < 0.3 else bytes(view))

    reader, offset = LargeFrameReader(Mock(data_received=receive_data)), 0
    while offset < len(stream):
        target = reader.get_buffer(-1)
        size = min(len(target), len(stream) - offset, generator.choice([1, 3, 5000, MIB]))
        target[:size] = stream[offset : offset + size]
        offset += size
        reader.buffer_updated(size)
    assert received == payloads
