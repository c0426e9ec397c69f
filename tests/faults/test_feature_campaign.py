"""Runs with items, Dask, allowed failures, literals, pools and packages, under mixed faults."""

import pytest

from tests.faults.harness.campaign import CampaignSettings
from tests.faults.harness.feature_campaign import run_feature_campaign
from tests.faults.harness.load import LoadSettings
from tests.faults.harness.scenario import RUN_TIMEOUT_S


@pytest.mark.slow
def test_promises_hold_and_nothing_leaks(tmp_path):
    settings = CampaignSettings(duration_s=10, fault_count=5, seed=1)
    load_settings = LoadSettings(concurrency=3, run_timeout_s=RUN_TIMEOUT_S)
    report = run_feature_campaign(tmp_path, settings, load_settings, (), False, workers=2, shards=2)
    assert not report.violations, str(report)
    assert report.counts["faults"] == settings.fault_count
    assert report.counts["runs"] >= load_settings.concurrency
