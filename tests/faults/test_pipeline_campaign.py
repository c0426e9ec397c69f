"""Runs that share large results and recompute unverified outputs, under mixed faults."""

from tests.faults.harness.campaign import CampaignSettings
from tests.faults.harness.load import LoadSettings
from tests.faults.harness.patches import FREQUENT_MAINTENANCE
from tests.faults.harness.pipeline_campaign import list_pipeline_patches, run_pipeline_campaign
from tests.faults.harness.scenario import RUN_TIMEOUT_S


def test_results_survive_mixed_faults_and_a_restore_and_nothing_leaks(start_scenario):
    patches = list_pipeline_patches(scale=1) + FREQUENT_MAINTENANCE
    cluster = start_scenario(workers=3, shards=2, patches=patches).cluster
    settings = CampaignSettings(duration_s=8, fault_count=6, seed=1)
    load_settings = LoadSettings(concurrency=3, run_timeout_s=RUN_TIMEOUT_S)
    report = run_pipeline_campaign(cluster, settings, load_settings)
    assert not report.violations, str(report)
    assert report.counts["faults"] == settings.fault_count
    assert report.counts["path pin"]
