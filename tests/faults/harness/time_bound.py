"""Once faults stop, a run ends within a small multiple of its work."""

import bisect

# Covers a failure detector, an election, executor starts, and the backoff of a wrong suspicion.
DEFAULT_MARGIN_S = 10.0
_WORK_FACTOR = 3


class TimeBound:
    """Faults and operations must be recorded, and the machines' wall clocks must agree."""

    def __init__(self, margin_s):
        self._margin_s = margin_s
        self._fault_intervals = []

    def add_fault(self, record):
        start = record["unix_time"]
        bisect.insort(self._fault_intervals, (start, start + record["end"] - record["start"]))

    def check_run(self, run):
        finished_at = max((item.get("finished_at") or 0 for item in run.observations), default=0)
        if not finished_at:
            return  # `check_run_ends` reports it.
        # A fault can lose every output, so all of the work may remain. One slot could run it.
        work_s = sum(run.graph["durations_s"])
        bound_s = self._margin_s + _WORK_FACTOR * work_s
        duration_s = self._measure_fault_free_s(run.submits[0]["unix_time"], finished_at)
        if duration_s > bound_s:
            yield "time", f"ran for {duration_s=:.1f} without a fault, over {bound_s=:.1f}"

    def _measure_fault_free_s(self, start, end):
        """Return the longest interval between `start` and `end` that no fault overlaps."""
        longest_s = 0.0
        for fault_start, fault_end in self._fault_intervals:
            longest_s = max(longest_s, min(fault_start, end) - start)
            start = max(start, fault_end)
        return max(longest_s, end - start)
