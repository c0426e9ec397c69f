"""Summaries of samples."""

import math
from collections.abc import Iterable


def summarize_samples(samples: Iterable[float]) -> dict[str, float]:
    values = sorted(samples)
    quantiles = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1.0} if values else {}
    return {"count": len(values)} | {
        name: round(values[math.ceil(quantile * len(values)) - 1], 3)
        for name, quantile in quantiles.items()
    }
