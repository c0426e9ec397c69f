from types import SimpleNamespace

from caravel.protocol.blob_messages import DiskSpace
from caravel.store.leader import upload_allowances
from caravel.store.leader.upload_allowances import GRANT_LIFETIME_S, UploadAllowances


def test_requests_beyond_a_share_take_a_quarter_of_the_spare_space_until_they_expire(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr(upload_allowances, "time", clock)
    allowances = UploadAllowances(SimpleNamespace(runs={}), uses_bucket=False)
    allowances.record_disks([DiskSpace(8000, 8000)])
    answers = [allowances.compute_allowance(100, size) for size in (0, 10, 1001, 600, 600, 400)]
    assert answers == [(10, 1000), (10, 1000), (10, 1000), (600, 400), (10, 400), (400, 0)]
    clock.monotonic = lambda: GRANT_LIFETIME_S
    assert allowances.compute_allowance(100, 600) == (600, 400)
