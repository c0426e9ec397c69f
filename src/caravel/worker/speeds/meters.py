"""Connects the reporter to this machine's meters."""

from random import Random

from caravel.worker.data.plane import DataPlane
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.scheduler import Scheduler
from caravel.worker.speeds.cpu import CpuMeter
from caravel.worker.speeds.link_probes import LinkProbes
from caravel.worker.speeds.reporter import SpeedReporter
from caravel.worker.speeds.stalls import StallTimer, open_runnable_clock


def start_speed_reporter(
    scheduler: Scheduler, host: SchedulerHost, data_plane: DataPlane
) -> SpeedReporter:
    """Call it on the event loop's thread."""
    state = scheduler.state

    def is_busy() -> bool:
        return bool(state.slot_holders)

    stalls = StallTimer(host, open_runnable_clock(), is_busy, Random())
    return SpeedReporter(
        scheduler,
        host,
        CpuMeter(host, state.slot_count, stalls.take_stalled_share, is_busy),
        LinkProbes(data_plane.endpoint),
        {"downlink": data_plane.fetcher.direct_meter.peak, "uplink": data_plane.sender.meter.peak},
    )
