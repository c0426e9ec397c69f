"""Totals for metrics and benchmarks."""

import msgspec


class DataCounters(msgspec.Struct):
    """Sizes count object bytes only, without framing."""

    sent_bytes: int = 0
    received_bytes: int = 0
    second_source_bytes: int = 0  # Of `received_bytes`, from outside the tree of relays.
    store_read_bytes: int = 0  # Literals, large code and stored outputs.
    prefetched_bytes: int = 0
    spilled_bytes: int = 0
    evicted_bytes: int = 0
    fetches: int = 0
    failed_fetches: int = 0
    redirects: int = 0
    digest_mismatches: int = 0
    opened_connections: int = 0
