"""A worker gives a transfer up only while its shard answers."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from caravel.protocol.blob_messages import BlobMissing, Chunk
from caravel.protocol.errors import BlobTransferError
from caravel.store_client.blobs.read_monitor import ReadMonitor
from caravel.worker.execution.blob_faults import (
    BlobFaultDetector,
    BlobFaultError,
    may_report_upload_fault,
)

RUN_ID = "00" * 14
DOWN, MISSING, PRESENT = BlobTransferError("down"), BlobMissing(), Chunk(1, memoryview(b"x"))


def find_failure_name(answers, period, create_check):
    links = [
        Mock(send_request=AsyncMock(side_effect=[answer]), read_slots=asyncio.Semaphore())
        for answer in answers
    ]
    for link in links:
        link.read_monitor = ReadMonitor(link)
    detector = BlobFaultDetector(Mock(list_links=lambda _: links), lambda _: period)
    try:
        asyncio.run(create_check(detector))
    except BlobFaultError as error:
        return error.failure.type_name
    return None


@pytest.mark.parametrize(
    ("last_answer", "period", "expected"),
    [(MISSING, 1, "BlobLost"), (MISSING, 2, None), (DOWN, 1, None), (PRESENT, 1, None)],
)
def test_blob_is_lost_only_if_every_replica_says_so(last_answer, period, expected):
    answers = MISSING, MISSING, last_answer
    assert find_failure_name(answers, period, lambda x: x.check_read(RUN_ID, 1, b"c")) == expected


@pytest.mark.parametrize(
    ("last_answer", "period", "expected"),
    [(DOWN, 1, "StoreUnreachable"), (DOWN, None, None), (PRESENT, 1, None)],
)
def test_worker_without_a_majority_gives_its_task_up(last_answer, period, expected):
    answers = PRESENT, DOWN, last_answer
    assert find_failure_name(answers, period, lambda x: x.check_upload(RUN_ID, 1)) == expected


@pytest.mark.parametrize(
    ("excluded_ids", "has_peers", "repeat_count", "expected_indices"),
    [
        ((), False, 0, [0, 1, 2]),
        (("worker",), False, 0, []),
        (("worker",), True, 0, [0, 1, 2]),
        (("worker",), True, 2, [2]),
        (tuple(map(str, range(100))), True, 1, [1, 2]),
    ],
)
def test_repeated_report_needs_a_peer_and_more_attempts(
    excluded_ids, has_peers, repeat_count, expected_indices
):
    spec = Mock(excluded_worker_ids=excluded_ids, repeated_upload_fault_count=repeat_count)
    indices = [x for x in range(3) if may_report_upload_fault(spec, "worker", has_peers, x)]
    assert indices == expected_indices
