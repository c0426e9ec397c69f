"""The peers that a draining worker chooses for its outputs."""

from collections import Counter

from caravel.protocol.limits import GIB
from caravel.protocol.placement import Load
from caravel.protocol.tasks import OutputReference
from caravel.protocol.worker_messages import Ownership
from caravel.worker.scheduling.hand_overs import BATCH_SIZE, MAX_STALL_S, HandOvers

RUN_ID = "00" * 14


class Drain:
    def __init__(self, output_count, peer_count=4):
        self.outputs = [
            OutputReference(index, bytes(16), BATCH_SIZE // 2, "holder", 0, None, False)
            for index in range(output_count)
        ]
        self.loads = [Load(f"peer-{index}", 1, GIB, [0.0]) for index in range(peer_count)]
        self._sent_size, self._time = 0, 0.0
        self._hand_overs = HandOvers(lambda: self._sent_size, self._time)

    def advance_time(self, duration_s=0.0, rate=0):
        """Return the recipient of each output that the next reply assigns."""
        self._time += duration_s
        self._sent_size += rate * duration_s
        ownership = Ownership([], [], {RUN_ID: self.outputs}, self.loads)
        messages = self._hand_overs.assign_outputs(0, ownership, self._time)
        return {output.task_index: x.recipient for x in messages for output in x.outputs}


def test_outputs_are_spread_over_fast_peers_with_free_memory():
    drain = Drain(output_count=24, peer_count=5)
    drain.loads[0].is_slow, drain.loads[1].stored_size = True, GIB
    assert Counter(drain.advance_time().values()) == {"peer-2": 8, "peer-3": 8, "peer-4": 8}


def test_no_output_is_sent_twice_while_the_uplink_is_busy():
    drain = Drain(output_count=60)
    assert len(drain.advance_time()) == 60
    while drain.outputs:
        del drain.outputs[:2]
        for _ in range(4):
            assert not drain.advance_time(1.0, rate=BATCH_SIZE / 4)


def test_outputs_of_a_stalled_peer_get_another_once_the_uplink_is_idle():
    drain = Drain(output_count=8)
    recipients = drain.advance_time()
    drain.outputs = [x for x in drain.outputs if recipients[x.task_index] == "peer-0"]
    assert not drain.advance_time(1.0, rate=1e8)
    recipients = drain.advance_time(1.0, rate=1e6)
    assert recipients.keys() == {output.task_index for output in drain.outputs}
    assert "peer-0" not in recipients.values()


def test_other_traffic_does_not_hide_a_stalled_peer():
    drain = Drain(output_count=1)
    first_recipients = drain.advance_time()
    assert drain.advance_time(MAX_STALL_S, rate=1e8)[0] != first_recipients[0]
