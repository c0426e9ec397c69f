"""The scenario `stripes` finds bugs of the pin protocol."""

from unittest.mock import patch

import pytest

from caravel.protocol.tasks import OutputReference
from caravel.store.leader.blob_pins import PinExchange
from tests.simulation.__main__ import run_seed


def reference_no_stripe():
    list_blob_ids = OutputReference.list_blob_ids

    def list_unless_striped(reference, run_id):
        return [] if reference.stripes else list_blob_ids(reference, run_id)

    return patch.object(OutputReference, "list_blob_ids", list_unless_striped)


def skip_audit():
    return patch.object(PinExchange, "_audit_next_page", lambda exchange: None)


@pytest.mark.parametrize(
    ("inject_bug", "expected_message"),
    [(reference_no_stripe, "P4: a blob is lost"), (skip_audit, "liveness: a pin leaks")],
)
def test_seeded_bug_is_caught(inject_bug, expected_message):
    with inject_bug():
        errors = (run_seed("stripes", seed)[2] for seed in range(1000))
        assert any(f"AssertionError: {expected_message}" in error for error in errors if error)
