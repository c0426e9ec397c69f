from unittest.mock import Mock

import pytest

from caravel.raft import peers
from caravel.raft.messages import CampaignRequest, PreVoteRequest

PRE_VOTE_REQUEST = PreVoteRequest(1, 0, 1, 1, 1, 1, is_transfer=False)


@pytest.mark.parametrize(
    ("first_request", "is_closed"), [(PRE_VOTE_REQUEST, True), (CampaignRequest(1, 0, 1), False)]
)
def test_only_a_missing_reply_closes_the_connection(monkeypatch, first_request, is_closed):
    monkeypatch.setattr(peers, "time", clock := Mock())
    network = peers.PeerNetwork("shard", Mock(), Mock())
    network._peers[1] = peers._Peer("second:1")
    connection = network._peers[1].outbound = Mock()
    for now, request in [(0, first_request), (2 * peers.REPLY_TIMEOUT_S, PRE_VOTE_REQUEST)]:
        clock.monotonic.return_value = now
        network.send(1, request)
    assert connection.close.called == is_closed
