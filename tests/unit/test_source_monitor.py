from unittest.mock import Mock

from caravel.worker.data.sources import LOSS_DURATION_S, SourceMonitor


def test_repeated_loss_announcement_does_not_hide_a_source():
    clock = Mock(get_time=Mock(return_value=0.0))
    monitor = SourceMonitor(clock, Mock())
    monitor.suspect_sources(["holder"], are_lost=True)
    assert monitor.is_lost("holder")
    clock.get_time.return_value = LOSS_DURATION_S
    monitor.suspect_sources(["holder"], are_lost=True)
    assert not monitor.is_lost("holder")
    monitor.record_loss("holder", "refused")
    assert monitor.is_lost("holder")
