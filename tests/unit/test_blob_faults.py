"""A worker gives a transfer up only while its shard answers."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from caravel.protocol.blob_messages import BlobMissing, Chunk
from caravel.protocol.errors import BlobTransferError
from caravel.worker.execution.blob_faults import BlobFaultDetector, BlobFaultError

RUN_ID = "00" * 14
DOWN, MISSING, PRESENT = BlobTransferError("down"), BlobMissing(), Chunk(1, memoryview(b"x"))


def find_failure_name(answers, period, create_check):
    links = [
        Mock(send_request=AsyncMock(side_effect=[answer]), read_slots=asyncio.Semaphore())
        for answer in answers
    ]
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
    ("last_answer", "period", "excluded_ids", "expected"),
    [
        (DOWN, 1, (), "StoreUnreachable"),
        (DOWN, None, (), None),
        (DOWN, 1, ("worker",), None),
        (PRESENT, 1, (), None),
    ],
)
def test_worker_without_a_majority_gives_its_task_up_once(
    last_answer, period, excluded_ids, expected
):
    spec, answers = (
        Mock(run_id=RUN_ID, excluded_worker_ids=excluded_ids),
        (PRESENT, DOWN, last_answer),
    )
    assert (
        find_failure_name(answers, period, lambda x: x.check_upload(spec, "worker", 1)) == expected
    )
