import caravel
from caravel.protocol import limits

OUTPUT_SIZE = limits.MAX_INLINE_DURABLE_OUTPUT_SIZE - 1
OUTPUT_COUNT = limits.MAX_FRAME_SIZE // OUTPUT_SIZE + 1


def test_small_outputs_that_together_exceed_a_frame_are_joined_and_read(client):
    create_block = caravel.task(bytes)
    blocks = [create_block.bind(OUTPUT_SIZE) for _ in range(OUTPUT_COUNT)]
    run = client.submit((blocks, caravel.task(len).bind(blocks)))
    assert run.result(timeout=300) == ([bytes(OUTPUT_SIZE)] * OUTPUT_COUNT, OUTPUT_COUNT)
    run.delete()
